# The Java client kept the socket of a timed-out probe

**Found by** a developer, with a listener that accepts connections and never answers, like a paused node.

**Symptom.** With TLS, every probe's socket was still open after 25 s. Without TLS, and in Python, each was closed.

**Cause.** `HttpsURLConnection` does not close its socket if the handshake times out.

**Fix.** A failed connection is closed, for probes and requests. An abandoned request without a response still keeps its socket until its read timeout.

**Test.** `FailoverTest.closesTheSocketOfAProbeWhoseTlsHandshakeTimesOut`.

**Cost.** None.
