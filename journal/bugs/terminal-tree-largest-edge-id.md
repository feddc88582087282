# A tree over terminals missed a terminal, and `verify` accepted it

**Found by** a model tester who did not write the code.

**Symptom.** If a hub's parent edge had the id 2^63 - 1, the path from that hub to its terminal was omitted. `verify` exited with 0.

**Cause.** `TerminalForest` used that id for "no parent". `verify` only repeated the same code.

**Fix.** The reduction takes the id less 1. `TerminalForestVerifier` spreads labels from the terminals along the stored edges, and checks by counting that these are a forest.
If several trees remain, it repeats that along all edges and compares. It also checks the summary, and the weight against the lower bound.

**Others of the kind.** Every use of `Long.MAX_VALUE` beside an id or key in `engine`, `ingest`, `format`, `query` and `jobs` was listed, and those beside edge ids were read. They are inclusive limits, neutral elements of a minimum, or packed keys.

**Tests.** `TerminalForestTest.followsAHubsParentOfTheLargestId` and `verifierRefusesAMissingEdgeAndACycle`. Every other case of that class now also runs the verifier.

**Cost.** Such a verification takes three more supersteps per cell that a path crosses, and 12 bytes per vertex after the repeated computation has freed its own.
