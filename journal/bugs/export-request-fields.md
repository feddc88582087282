# An error suggested the internal fields of an export

- **Found by** a review of a test whose expected message had been changed.
- **Symptom.** The error for an unknown field listed `first_vertex_row_id` and `fixed_point`, which only a plan sets. A job's export silently ignored these, `edges_only` and `snapshot_id`.
- **Cause.** One record is the request of both exports and of their pieces.
- **Fix.** The error omits the fields that are marked `@SetByPlan`, and a job's export refuses the four fields of a snapshot's. The OpenAPI document keeps them, since a piece must send them.
- **Test.** `ApiServerTest.refusesAmbiguousJson` and `ResultQueriesTest.refusesInvalidRequest`.
- **Cost.** A request that sent such a field for a job is refused.
