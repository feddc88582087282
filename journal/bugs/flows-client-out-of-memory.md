# `flows` exhausted the client's heap, and blamed a node

- **Found by** a model tester who did not write the code.
- **Symptom.** 1 GB of demands on a client with 8 GB gave exit code 3 and "a node exceeded its memory budget".
- **Cause.** The client held up to three copies of the file, and took every `OutOfMemoryError` for a node's.
- **Fix.** The file is streamed, as for a load, and the response is held once. The client's own exhausted heap is named as such, with exit code 1. The launcher gives `flows` the optimizing compiler.
- **Test.** `ResponseEventsTest.streamsALargeFileOfDemandsAgainAfterBusy` and `doesNotBlameANodeForTheClientsHeap`.
- **Cost.** Demands from a pipe are first copied to the temporary directory.
