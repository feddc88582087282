# A drained node rejoined after its address was reused

- **Found by** the independent tester of the operator's routine.
- **Symptom.** Started at another address, it was `up` and stored parts.
- **Cause.** The registration of the new node overwrote the drain with `REPLACED`, which a return turns into `ACTIVE`.
- **Fix.** The state `RETIRED` remembers the drain. Only entries with `keeps_drain` set it, so older ones replay as before.
- **Test.** `CatalogTest.continuesTheDrainOfANodeWhoseAddressWasReused`.
- **Cost.** A new field of `register_node`, and a new state in the catalog.
