# A reinstallation replaced the node's JDK, and dropped seeds

**Found by** the independent tester of the operator's tools.

**Symptom.** `install-node` with any option overwrote `DELTASPAN_JAVA_HOME`, and kept only the last of several `--join`.

**Cause.** It searched for a JDK without reading `node.env`, and assigned each `--join` to one variable.

**Fix.** The installed JDK comes first unless the environment names one, and the lists are joined. `node.env` is replaced by a rename.

**What failed.** `node.env` was still written only if a node option was given, so a new JDK alone was checked but not stored. A later tester found that; it is now always written.
That cut off options on a second line, as the next tester showed, so their lines are now joined.

**Test.** `ScriptTest.keepsTheSettingsThatAReinstallationDoesNotName`.

**Cost.** None.
