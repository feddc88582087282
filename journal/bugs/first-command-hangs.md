# The first command after an installation hung on an overloaded machine

**Found by** the independent tester of the operator's tools and of large clusters.

**Symptom.** At a load average of 600, `install-node --init` printed nothing for about ten minutes.

**Cause.** The command waits for the training run of the start-up cache. Its stub was blocked in an abandoned TLS handshake, and each training command retried for a minute.

**Fix.** The training run ends after 15 s.

**Test.** `ScriptTest.endsTheTrainingRunIfItsStubDoesNotRespond`.

**Cost.** A cache from a shortened run has fewer classes.
