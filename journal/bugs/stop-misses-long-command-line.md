# `cluster stop` missed nodes with a long command line

- **Found by** the independent tester of the operator's tools, as a lead.
- **Symptom.** With 50 values of `--import-dir`, it printed `stopped 0 nodes` and exited with 0, while the node ran on.
- **Cause.** The launcher knows its nodes by their arguments. The JDK lists none if the command line exceeds a page.
- **Fix.** It searches the start of the command line, which the JDK does return.
- **Test.** `LocalClusterTest.stopsNodeWithALongCommandLine`.
- **Cost.** None.
