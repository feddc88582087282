# A half-closed client got no response

- **Found by** a model tester who did not write the code.
- **Symptom.** After `shutdown(SHUT_WR)`, a request above 256 KiB got no response.
- **Cause.** Once a socket waits for no event, the epoll handler of Netty 4.2.21 removes it from the epoll set, but later modifies the entry instead of adding it. That fails with `ENOENT`.
- **Fix.** The HTTP listener uses Netty's NIO transport. Connections between nodes are never half-closed, and keep epoll.
- **What failed.** Delaying the shutdown event until the last byte, since all bytes had arrived.
- **Not chosen.** Not resuming the reads, since a write that must wait needs the entry too.
- **Cost.** NIO's speed against epoll's was not measured.
- **Test.** `LongReadTest.readsTheWholeBodyOfAClientThatHasClosedItsOutput`.
