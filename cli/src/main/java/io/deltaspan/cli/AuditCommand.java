package io.deltaspan.cli;

import io.deltaspan.api.AuditEvent;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Show who changed or exported what. Needs an administrator's token.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExample:", "  deltaspan audit list --since 1d"})
final class AuditCommand extends BaseCommand {
  @Command(
      name = "list",
      description = "List the latest changes, exports and refusals, oldest first.",
      footer = {"%nExample:", "  deltaspan audit list --since 7d --user ada"})
  void listEvents(
      @Option(
              names = "--since",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "Only those of this last period, such as 12h.")
          @Nullable Duration since,
      @Option(names = "--user", paramLabel = "NAME", description = "Only this user's.")
          @Nullable String user,
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "1000",
              description = "Only the latest N (default: 1000, at most 10000).")
          int limit) {
    List<AuditEvent> events = createClient().listAuditEvents(since, user, limit);
    if (events.size() == limit) {
      getConsole().printNote("note: these are the latest " + limit + " events; --limit shows more");
    }
    TextTable table = new TextTable().addRow("time", "user", "outcome", "request", "detail");
    events.forEach(
        event ->
            table.addRow(
                event.time(),
                Objects.toString(event.user(), "-")
                    + (Boolean.TRUE.equals(event.rootToken()) ? " (root token)" : ""),
                event.outcome(),
                event.request(),
                event.detail()));
    getConsole().printResult(events, table.toString());
  }
}
