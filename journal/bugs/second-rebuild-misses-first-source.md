# A second rebuild lost the first one's commits, and called itself lossless

**Found by** a reading of the code, and reproduced by the developer of voter recovery.

**Symptom.** The source of a lossless rebuild revoked a token and died. A rebuild from the other four logs was not suspended, and the token worked.

**Cause.** A rebuild's source commits alone, so a majority of the old logs proves nothing after it.

**Fix.** A sealed node stores `rebuild-promise`. If one is later than the best log, a rebuild is suspended and a recovery is refused, unless all voters still have their old logs.

**Test.** `rebuildMayLackTheCommitsOfAnEarlierSourceThatIsAbsent` and `voterThatARebuildSealedCompletesNoMajorityOfFormerVoters` in `LogRebuilderTest`.

**Cost.** One more file. After a rebuild that failed between its seal and its first commit, the next is suspended too if a voter's log is missing.
