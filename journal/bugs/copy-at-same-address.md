# A resumed node and its copy at the same address displaced each other

- **Found by** the independent tester of the core.
- **Symptom.** After a hung machine was cloned with its host name and then resumed, both processes registered every 16 s, which restarted running stages.
- **Cause.** The leader took another process with the same disk and address for a restart.
- **Fix.** A process that has registered before says so, and is refused while the registered one answers probes.
- **Test.** `ReplacedNodeTest.resumedProcessDoesNotDisplaceItsCopyAtTheSameAddress`.
- **Cost.** None.
