# Polls that were a minute apart never saw an export's failure

- **Found by:** a developer, who checked a tester's lead.
- **How it showed:** With `wait_millis=0`, a poll 62 s after a persistent failure got `running`.
- **Cause:** A node dropped a failed run after a minute. The next poll resumed the export and returned before the failure recurred.
- **Fix:** A failure that clients do not retry is kept until a poll checks it again, or until the hourly cleanup finds the export unstaged.
- **Test:** `ServerExportCancellationTest.pollAfterAMinuteReportsPersistentFailure`.
- **Cost and limits:** The plan of an abandoned export stays in memory for up to 25 hours. A node's first poll of an export still answers `running`.
