package io.deltaspan.cli;

import io.deltaspan.api.Usage;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;

@Command(
    description = "Show what each user stores, per copy, and the quotas.",
    footer = {"%nExample:", "  deltaspan usage --json"})
final class UsageCommand extends BaseCommand implements Runnable {
  @Override
  public void run() {
    List<Usage> usage = createClient().listUsage();
    TextTable table =
        new TextTable()
            .addRow(
                "user",
                "snapshots",
                "results",
                "stored_bytes",
                "reserved_bytes",
                "max_storage_bytes");
    usage.forEach(
        each ->
            table.addRow(
                each.user(),
                each.snapshotCount(),
                each.resultCount(),
                each.storedBytes(),
                each.reservedBytes(),
                Objects.toString(each.maxStorageBytes(), "-")));
    getConsole().printResult(usage, table.toString());
  }
}
