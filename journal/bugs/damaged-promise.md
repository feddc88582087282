# A damaged promise let a recovery forget commits

- **Found by** a developer who read the code.
- **Symptom.** A voter that a rebuild had sealed was killed, and one bit of its `rebuild-promise` was flipped. With two former voters it elected a leader, whose catalog lacked a token that the rebuild's source had committed. In the test cluster, a damaged or deleted `promise` also let a recovery commit in a generation that an interrupted one had already reached on another voter.
- **Cause.** Both files counted as 0, while the log beside them still counted.
- **Fix.** A promise precedes each log, so one below the log's generation was lost. It is replaced by that generation plus 1,000, since a higher promise is always safe. A damaged `rebuild-promise` counts like an unreadable one.
- **Test.** `LostPromiseTest`. On real processes, the former voters now refuse with `took part in a rebuild`.
- **Cost.** None without damage.
- **Limits.** A deleted `rebuild-promise` leaves no trace, and a lost promise may have been more than 1,000 generations ahead. Such a disk counts among the two that may be rolled back.
