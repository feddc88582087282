# A rolled-back voter installed a generation a second time

- **Found by** the model, in 10,000 random walks. On real nodes it takes a delayed seal of one coordinator and a delayed installation of another, both across the rollback.
- **Symptom.** A voter ran generation 2, committed in it, and was rolled back. It accepted another seal for generation 2, and then the first one's installation.
  Its process had written that log, so it counted as having kept running, and three logs recovered beside two absent voters, without the commit.
- **Cause.** An installation named only its generation, and "each generation is promised once" does not hold across a rollback.
- **Fix.** Each seal has a random id, which only the process remembers, and which the installation must repeat.
- **Test.** `AbsentVoterTest.rolledBackVoterRefusesTheInstallationOfAnEarlierSeal`; in the model, `NO_SEAL_ID` loses the commit in seven steps.
- **Cost.** 36 bytes in two kinds of message. Nothing stored changes.
