# One voter with a slow uplink blocked four intact ones

- **Found by** a model tester who did not write the code.
- **Symptom.** After a power loss, the voter with the best log could send only 2 Mbit/s. With a catalog of 5.6 MB there was no leader after 150 s. Release 0.3.0 does the same.
- **Cause.** Its chunks of 1 MiB timed out at the four others, but the installation went on while any target remained, here the coordinator itself. That counted as a success, so the same voter had the first turn again. Its lone generation was now the best log, and a relay from it used chunks of 1 MiB too.
- **Fix.** An installation ends once only the coordinator remains, unless that is a majority (`VoterClient`). One that reaches no majority counts as a failure, so the next voter takes its turn. A relay starts with chunks of 8 KiB, which double while they are requested promptly and halve otherwise (`StateSender`). `RecoveryRules` is unchanged.
- **Rejected.** Counting the slow voter as absent after failed transfers. It may alone have a commit beside two rolled-back disks, as in the test.
- **Tried.** Ending every installation that has lost its majority. Two fault tests need a generation on one other node, and such a node is a second source anyway.
- **Test.** `VoterDiskFaultTest.recoversFromAVoterThatAloneHasACommitAndASlowUplink`, with one chunk and with two.
- **Measured** on a loaded host. The tester's case had a leader after 55 s (24 s with the first version of the fix). A catalog of 0.9 MB, relayed at 0.5 Mbit/s, had one after 59 s.
- **Cost.** A relay needs about seven more round trips. The slow voter's own attempt still takes one call timeout, and if it alone has the best log, the recovery lasts as long as its link needs for the catalog.
- **Limit.** A link that passes surveys, but not 8 KiB in 11 s, still blocks a recovery that needs its log, until that voter is stopped. Only the coordinator's log shows the failed call.
