package io.deltaspan.benchmarks;

import static io.deltaspan.benchmarks.SampleCommand.Counter.BUSY;
import static io.deltaspan.benchmarks.SampleCommand.Counter.DISK_WAIT;
import static io.deltaspan.benchmarks.SampleCommand.Counter.EPOCH_MILLIS;
import static io.deltaspan.benchmarks.SampleCommand.Counter.IDLE;
import static io.deltaspan.benchmarks.SampleCommand.Counter.NODE_USER;
import static io.deltaspan.benchmarks.SampleCommand.Counter.SENT_BYTES;
import static io.deltaspan.benchmarks.SampleCommand.Counter.STOLEN;

import io.deltaspan.benchmarks.SampleCommand.Counter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows when the machines finished each phase of a job, and what they did until then. */
@Command(
    name = "timeline",
    description = "Print a table of phases from the output of 'sample' on each machine.",
    footer = {
      "%nExample:",
      "  bin/benchmark timeline --phase index=2027-01-10T05:36:31Z/2027-01-10T05:37:04Z samples/*"
    })
final class TimelineCommand extends ReportCommand {
  /** A machine has finished a phase when its node has used this share of its user time in it. */
  private static final double FINISHED_SHARE = 0.98;

  private static final long STEP_MILLIS = 10;

  @Option(names = "--phase", paramLabel = "NAME=START/END", required = true)
  Map<String, String> intervalsByPhase = Map.of();

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "One machine's samples each.")
  List<Path> files = List.of();

  /** Has the samples of one machine, by counter and then by time. */
  private static final class Machine {
    final Path file;
    private final double[][] samples = new double[Counter.values().length][];

    Machine(Path file) throws IOException {
      this.file = file;
      // The last line may be incomplete.
      List<String> lines = Files.readAllLines(file);
      List<String[]> rows =
          lines.subList(0, lines.size() - 1).stream().map(Pattern.compile(" ")::split).toList();
      Arrays.setAll(
          samples,
          column -> rows.stream().mapToDouble(row -> Double.parseDouble(row[column])).toArray());
    }

    double measureIncrease(Counter counter, long startMillis, long endMillis) {
      return interpolate(counter, endMillis) - interpolate(counter, startMillis);
    }

    @SuppressWarnings("EnumOrdinal") // The constants are the columns.
    private double interpolate(Counter counter, long millis) {
      double[] times = samples[EPOCH_MILLIS.ordinal()];
      double[] values = samples[counter.ordinal()];
      int position = Arrays.binarySearch(times, (double) millis);
      int next = Math.clamp(position < 0 ? ~position : position, 1, times.length - 1);
      double share = ((double) millis - times[next - 1]) / (times[next] - times[next - 1]);
      return values[next - 1] + Math.clamp(share, 0, 1) * (values[next] - values[next - 1]);
    }

    long findFinishMillis(long startMillis, long endMillis) {
      double work = FINISHED_SHARE * measureIncrease(NODE_USER, startMillis, endMillis);
      long millis = startMillis;
      while (measureIncrease(NODE_USER, startMillis, millis) < work) {
        millis += STEP_MILLIS;
      }
      return millis;
    }

    double sumTicks(long startMillis, long endMillis) {
      return List.of(BUSY, STOLEN, DISK_WAIT, IDLE).stream()
          .mapToDouble(counter -> measureIncrease(counter, startMillis, endMillis))
          .sum();
    }
  }

  private final List<Machine> machines = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    for (Path file : files) {
      machines.add(new Machine(file));
    }
    printOutput(
        "| Phase | Seconds | Half; 90%%; last | Computing | Kernel | Stolen | Disk | Waiting | Sent, GB | The last machine |%n");
    printOutput("%s%n", "|---".repeat(10) + "|");
    intervalsByPhase.forEach(
        (name, interval) -> {
          String[] instants = interval.split("/", 2);
          printOutput(
              "%s%n",
              formatPhase(
                  name,
                  Instant.parse(instants[0]).toEpochMilli(),
                  Instant.parse(instants[1]).toEpochMilli()));
        });
    return CommandLine.ExitCode.OK;
  }

  private String formatPhase(String name, long start, long end) {
    List<Machine> order =
        machines.stream()
            .sorted(Comparator.comparingLong(machine -> machine.findFinishMillis(start, end)))
            .toList();
    long half = order.get(Math.ceilDiv(order.size(), 2) - 1).findFinishMillis(start, end);
    long most = order.get(Math.ceilDiv(9 * order.size(), 10) - 1).findFinishMillis(start, end);
    Machine last = order.getLast();
    double ticks = sumOverMachines(machine -> machine.sumTicks(start, most));
    ToDoubleFunction<Counter> percent =
        counter ->
            100 * sumOverMachines(each -> each.measureIncrease(counter, start, most)) / ticks;
    double meanWork =
        sumOverMachines(each -> each.measureIncrease(NODE_USER, start, end)) / machines.size();
    return "| %s | %.1f | %.1f; %.1f; %.1f | %.0f%% | %.0f%% | %.0f%% | %.0f%% | %.0f%% | %.1f | %s: %.2f of the mean work, %.0f%% stolen |"
        .formatted(
            name,
            (end - start) / 1e3,
            (half - start) / 1e3,
            (most - start) / 1e3,
            (last.findFinishMillis(start, end) - start) / 1e3,
            percent.applyAsDouble(NODE_USER),
            percent.applyAsDouble(BUSY) - percent.applyAsDouble(NODE_USER),
            percent.applyAsDouble(STOLEN),
            percent.applyAsDouble(DISK_WAIT),
            percent.applyAsDouble(IDLE),
            sumOverMachines(each -> each.measureIncrease(SENT_BYTES, start, end)) / 1e9,
            last.file.getFileName(),
            last.measureIncrease(NODE_USER, start, end) / meanWork,
            100 * last.measureIncrease(STOLEN, start, end) / last.sumTicks(start, end));
  }

  private double sumOverMachines(ToDoubleFunction<Machine> function) {
    return machines.stream().mapToDouble(function).sum();
  }
}
