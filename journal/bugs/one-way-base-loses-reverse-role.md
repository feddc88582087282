# A base whose reverse weights were all -1 forgot that it had them

- **Found by** the second independent tester of the input.
- **Symptom.** Under an export's header, an update with an empty weight left the road open, and one with -1 was refused.
- **Cause.** The [fix for loaded exports](export-reload-semantics.md) took every such file without a reverse arc for an export of isolated vertices.
- **Fix.** It also needs a self-loop without weights, and no negative reverse weight, which an export never writes.
- **Test.** `ChangeSchemaTest`, the cases "closure on a one-way base with an export's header" and "closure on such a base without vertex rows".
- **Cost.** An export with an empty `reverse_weight` column has its endpoints and weights read once more.
