# The dashboard showed an outage as healthy

- **Found by** models that used it in a browser as an operator.
- **Symptom.** Without a leader the tiles stayed green for 21 s, and then a Java exception appeared. A paused node's page looked live for 30 s, and hiding the tab cleared the warning. A deleted job stayed complete. A wrong token was reported as a missing one.
- **Cause.** The page learned of a failure only when a request ended. A hidden tab counted as a successful refresh, and a finished job was never read again.
- **Fix.** While a refresh takes over 3 s, the page asks `/v1/ready`, names the cause, and turns grey. Refreshes are at most 5 s apart, also for finished jobs. A wrong token has its own message.
- **Tests.** `DashboardTest`: `marksThePageAsStaleWithoutALeaderOrAnAnswer`, `showsOnlyThePlotsOfAnIndexedRunAndThenItsDeletion` and `showsDataOnlyWhileTheTokenIsValid`. No test hides the tab.
- **Cost.** A slow cluster is asked more often than before.
