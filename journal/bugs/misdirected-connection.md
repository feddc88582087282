# An outdated host name gave wrong distances, and kept healthy nodes down

- **Found by** the independent tester of the core.
- **Symptom.** Two machines rebooted with each other's IP address. While a third still had the old DNS answers, most jobs failed with `INTERNAL`, and about one search in 100 was `complete` with vertices wrongly unreachable. With correct answers everywhere, both machines stayed `down` for as long as the leader lasted.
- **Cause.** A connection belonged to the address that was called, whichever node accepted it. Crossed barrier messages filled both barriers with the frame counts of the other node, so a superstep could end before its last frame. Probes kept such a connection open, so the name was never resolved again.
- **Fix.** The accepting node states its advertised address under the handshake's proof, and the caller closes the connection before its first message if that is not the called one. This covers the exchange, Raft and every other call. A seed may be an alias, so the calls to seeds then use a connection of their own, which lasts 10 s. At first every survey accepted an alias; the tester of this fix saw in the code that a recovery could then count one log twice.
- **Test.** `MisdirectedConnectionTest`, `VoterClientTest`.
- **Cost.** The address in each handshake, and two handshakes per 10 s while an alias is called. A node that has outdated DNS answers cannot reach those peers until they expire.
