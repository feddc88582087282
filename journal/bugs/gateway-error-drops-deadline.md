# A gateway error removed the deadline of a change

- **Found by** the independent tester of the calls, as a lead.
- **Symptom.** If a proxy answered one health check with 502, the change was sent without a deadline, and so could [take effect late](effect-after-unavailable.md). Shown with a stub node only.
- **Cause.** Both clients took any answer of a proxy for a node without a clock.
- **Fix.** A status of 500 or more fails the attempt before the change is sent.
- **Test.** `OutdatedNodeTest.repeatsTheHealthCheckAfterAGatewayError` and `test_sends_no_change_without_a_deadline_after_a_gateway_error`.
- **Cost.** None.
