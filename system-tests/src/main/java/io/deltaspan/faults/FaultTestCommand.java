package io.deltaspan.faults;

import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.faults.Event.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/fault-test}. */
@Command(
    name = "fault-test",
    showDefaultValues = true,
    description =
        "Injects faults into a local cluster under load, and checks the clients' history.")
public final class FaultTestCommand implements Callable<Integer> {
  private static final int MAX_LINE_LENGTH = 700;

  @Option(names = "--seed", description = "Selects the faults, graphs and requests.")
  long seed = 1;

  @Option(names = "--kinds", split = ",", description = "The kinds of fault to inject.")
  List<FaultKind> kinds = FaultKind.listSupportedKinds();

  @Option(names = "--rounds", description = "Rounds of six faults.")
  int roundCount = 90;

  @Option(names = "--minutes", description = "Starts no round after this time.")
  double minutes = 120;

  @Option(
      names = "--clients",
      description = "Clients of random graphs; 0 leaves only the working day.")
  int clientCount = 40;

  @Option(
      names = "--analysts",
      description = "Further clients, which run what-ifs; 0 omits the working day.")
  int analystCount = 4;

  @Option(names = "--network-vertices", description = "The size of the what-ifs' larger network.")
  int vertexCount = 300_000;

  @Option(
      names = "--optimizing-compiler",
      description = "Lets the nodes use their SIMD kernels; each restart then takes more CPU time.")
  boolean optimizesCode;

  @Option(names = "--kept-jobs", description = "Results that each CATALOG_GROWTH adds.")
  int keptJobCount = 200;

  @Option(names = "--threads-per-node", description = "Workers of each node.")
  int threadCount = 1;

  @Option(names = "--base-port", description = "First of 18 ports (default: a free range).")
  @Nullable Integer basePort;

  @Option(names = "--output-dir", description = "A new directory for the history, logs and disks.")
  Path outputDirectory = Path.of("target", "fault-test-" + Instant.now().getEpochSecond());

  @Option(
      names = "--check-only",
      description = "Checks the history in --output-dir; starts nothing.")
  boolean checkOnly;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FaultTestCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Path historyFile = outputDirectory.resolve(FaultCampaign.HISTORY_FILE_NAME);
    System.out.println("history: " + historyFile);
    Duration duration = Duration.ofSeconds((long) (60 * minutes));
    List<Event> events =
        checkOnly
            ? History.readEvents(historyFile)
            : new FaultCampaign(
                    outputDirectory,
                    seed,
                    kinds,
                    clientCount,
                    analystCount,
                    vertexCount,
                    new ClusterOptions().setThreadCount(threadCount).setBasePort(basePort),
                    optimizesCode,
                    keptJobCount,
                    roundCount,
                    duration)
                .recordHistory();
    System.out.println("  count  max_seconds  kind");
    events.stream()
        .collect(
            Collectors.groupingBy(
                event ->
                    event.describeKind()
                        + (event.error() == null ? "" : " " + event.error().code()),
                TreeMap::new,
                Collectors.summarizingLong(event -> event.endNanos() - event.startNanos())))
        .forEach(
            (kind, nanos) ->
                System.out.printf(
                    "%7d %12.1f  %s%n", nanos.getCount(), nanos.getMax() / 1e9, kind));
    List<HistoryChecker.Violation> violations = HistoryChecker.findViolations(events);
    for (HistoryChecker.Violation violation : violations) {
      String line = violation.toString();
      System.out.println(line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH)));
    }
    long faultCount = events.stream().filter(event -> event.operation() == Operation.FAULT).count();
    System.out.printf(
        "%d faults, %d events, %d violations%n", faultCount, events.size(), violations.size());
    return violations.isEmpty() ? 0 : 1;
  }
}
