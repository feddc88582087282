package io.deltaspan.jobs.trace;

import io.deltaspan.api.JobTrace;
import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.PhaseTime;
import io.deltaspan.runtime.WorkCounters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The downsampled time series of one step, as the catalog stores it. Its size has a bound that
 * depends on neither the supersteps nor the workers (journal/job-traces.md).
 *
 * @param rows indexed by {@link TraceField}
 * @param groupMaxima for each group of ranks, the largest work and the largest busy microseconds
 * @param phases none in a collective stage
 * @param machines the name of each group's machine, or of its first and last; none before 0.3.0
 */
public record StageTrace(
    int workerCount,
    List<long[]> rows,
    long[] groupMaxima,
    List<Phase> phases,
    List<String> machines) {
  /** See {@link JobTrace.Phase}; the times are in microseconds. */
  record Phase(
      String name, long count, long total, long firstStart, long medianEnd, long lastEnd) {}

  public StageTrace(int workerCount, List<long[]> rows, long[] groupMaxima) {
    this(workerCount, rows, groupMaxima, List.of(), List.of());
  }

  /**
   * Returns this trace with the names of the machines that its ranks have in {@code machineOfRank}.
   */
  public StageTrace withMachines(List<String> machineOfRank) {
    List<String> names =
        IntStream.range(0, countGroups(workerCount))
            .mapToObj(
                group ->
                    Stream.of(
                            findFirstRank(group, workerCount),
                            findFirstRank(group + 1, workerCount) - 1)
                        .map(machineOfRank::get)
                        .distinct()
                        .collect(Collectors.joining(" to ")))
            .toList();
    return new StageTrace(workerCount, rows, groupMaxima, phases, names);
  }

  private static int findFirstRank(int group, int workerCount) {
    return Math.ceilDiv(group * workerCount, countGroups(workerCount));
  }

  private static final int MAX_GROUP_COUNT = 64;
  private static final double MICROS_PER_SECOND = 1e6;

  static int countGroups(int workerCount) {
    return Math.min(workerCount, MAX_GROUP_COUNT);
  }

  static int findGroup(int rank, int workerCount) {
    return (int) ((long) rank * countGroups(workerCount) / workerCount);
  }

  /** Describes a task stage as one row without supersteps, and each node as equal workers. */
  public static StageTrace describeTasks(List<TaskProgram.NodeCounters> nodes) {
    int workerCount = nodes.stream().mapToInt(TaskProgram.NodeCounters::threadCount).sum();
    long[] row = new long[TraceField.ALL.size()];
    long[] groupMaxima = new long[2 * countGroups(workerCount)];
    int rank = 0;
    for (TaskProgram.NodeCounters node : nodes) {
      long work = node.work() / node.threadCount();
      long busyMicros = node.busyNanos() / 1000 / node.threadCount();
      TraceField.WORK.addValue(row, node.work());
      TraceField.BUSIEST_WORK.addValue(row, work);
      TraceField.BUSY_MICROS.addValue(row, node.busyNanos() / 1000);
      TraceField.BUSIEST_MICROS.addValue(row, busyMicros);
      TraceField.BYTES_SENT.addValue(row, node.bytesSent());
      TraceField.FRAME_COUNT.addValue(row, node.messageCount());
      TraceField.BUSIEST_BYTES_RECEIVED.addValue(row, node.bytesSent() / node.threadCount());
      for (int thread = 0; thread < node.threadCount(); thread++) {
        int index = 2 * findGroup(rank++, workerCount);
        groupMaxima[index] = Math.max(groupMaxima[index], work);
        groupMaxima[index + 1] = Math.max(groupMaxima[index + 1], busyMicros);
      }
    }
    return new StageTrace(workerCount, List.of(row), groupMaxima, mergePhases(nodes), List.of())
        .withMachines(
            nodes.stream()
                .flatMap(node -> Collections.nCopies(node.threadCount(), node.machine()).stream())
                .toList());
  }

  private static List<Phase> mergePhases(List<TaskProgram.NodeCounters> nodes) {
    List<PhaseTime> times = nodes.stream().flatMap(node -> node.phases().stream()).toList();
    long originMicros = times.stream().mapToLong(PhaseTime::firstStartMicros).min().orElse(0);
    return times.stream().collect(Collectors.groupingBy(PhaseTime::name)).values().stream()
        .map(
            nodeTimes -> {
              PhaseTime sum = nodeTimes.stream().reduce(PhaseTime::merge).orElseThrow();
              long[] ends =
                  nodeTimes.stream().mapToLong(PhaseTime::lastEndMicros).sorted().toArray();
              return new Phase(
                  sum.name(),
                  sum.count(),
                  sum.busyMicros(),
                  sum.firstStartMicros() - originMicros,
                  ends[(ends.length - 1) / 2] - originMicros,
                  sum.lastEndMicros() - originMicros);
            })
        .sorted(Comparator.comparingLong(Phase::lastEnd))
        .toList();
  }

  /** Returns {@code counters} with this trace's traffic, which includes the final reductions. */
  public WorkCounters replaceTraffic(WorkCounters counters) {
    return new WorkCounters(
        sumColumn(TraceField.SUPERSTEP_COUNT),
        sumColumn(TraceField.BYTES_SENT),
        sumColumn(TraceField.FRAME_COUNT),
        counters.busiestWork(),
        counters.meanWork(),
        counters.relaxationCount(),
        counters.reachedArcCount(),
        counters.receiveImbalance());
  }

  private long sumColumn(TraceField field) {
    return rows.stream().mapToLong(row -> row[field.getColumn()]).sum();
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter().putVarLong(workerCount).putVarLong(rows.size());
    rows.forEach(row -> Arrays.stream(row).forEach(output::putVarLong));
    Arrays.stream(groupMaxima).forEach(output::putVarLong);
    for (Phase phase : phases) {
      output.putString(phase.name()).putVarLong(phase.count()).putVarLong(phase.total());
      output
          .putVarLong(phase.firstStart())
          .putVarLong(phase.medianEnd())
          .putVarLong(phase.lastEnd());
    }
    // No phase has an empty name.
    machines.forEach(machine -> output.putString("").putString(machine));
    return output.toByteArray();
  }

  static StageTrace decode(byte[] content) {
    ByteReader input = new ByteReader(content);
    int workerCount = input.getVarInt();
    List<long[]> rows = new ArrayList<>();
    for (int remainingCount = input.getVarInt(); remainingCount > 0; remainingCount--) {
      rows.add(readValues(input, TraceField.ALL.size()));
    }
    long[] groupMaxima = readValues(input, 2 * countGroups(workerCount));
    List<Phase> phases = new ArrayList<>();
    List<String> machines = new ArrayList<>();
    while (input.hasRemaining()) {
      String name = input.getString();
      if (name.isEmpty()) {
        machines.add(input.getString());
        continue;
      }
      long[] values = readValues(input, 5);
      phases.add(new Phase(name, values[0], values[1], values[2], values[3], values[4]));
    }
    return new StageTrace(workerCount, rows, groupMaxima, phases, machines);
  }

  private static long[] readValues(ByteReader input, int valueCount) {
    long[] values = new long[valueCount];
    Arrays.setAll(values, _ -> input.getVarLong());
    return values;
  }

  /** Joins the encoded traces of a job's steps. */
  public static JobTrace describeSteps(List<byte[]> encodedTraces) {
    List<StageTrace> steps = encodedTraces.stream().map(StageTrace::decode).toList();
    List<JobTrace.Interval> intervals = new ArrayList<>();
    List<JobTrace.Phase> phases = new ArrayList<>();
    for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
      StageTrace step = steps.get(stepIndex);
      for (long[] row : step.rows) {
        intervals.add(describeRow(stepIndex, step.workerCount, row));
      }
      for (Phase phase : step.phases) {
        phases.add(
            new JobTrace.Phase(
                stepIndex,
                phase.name(),
                phase.count(),
                (double) phase.total() / MICROS_PER_SECOND,
                (double) phase.firstStart() / MICROS_PER_SECOND,
                (double) phase.medianEnd() / MICROS_PER_SECOND,
                (double) phase.lastEnd() / MICROS_PER_SECOND));
      }
    }
    List<JobTrace.WorkerGroup> groups = steps.isEmpty() ? List.of() : describeGroups(steps);
    return new JobTrace(intervals, groups, phases, describeSlowWorker(groups));
  }

  /** A worker is slow if it computed half as long again as the median one, and a second longer. */
  private static @Nullable String describeSlowWorker(List<JobTrace.WorkerGroup> groups) {
    List<JobTrace.WorkerGroup> sorted =
        groups.stream()
            .filter(group -> group.busySeconds() > 0)
            .sorted(Comparator.comparingDouble(JobTrace.WorkerGroup::busySeconds))
            .toList();
    if (sorted.isEmpty()) {
      return null;
    }
    JobTrace.WorkerGroup median = sorted.get((sorted.size() - 1) / 2);
    JobTrace.WorkerGroup slowest = sorted.getLast();
    if (slowest.busySeconds() < Math.max(1.5 * median.busySeconds(), median.busySeconds() + 1)) {
      return null;
    }
    return String.format(
        Locale.ROOT,
        "a worker%s computed for %.1f s, and the median worker for %.1f s%s",
        slowest.machine() == null ? "" : " on " + slowest.machine(),
        slowest.busySeconds(),
        median.busySeconds(),
        median.work() == 0
            ? ""
            : String.format(
                Locale.ROOT,
                "; it had %.2f times the work",
                (double) slowest.work() / median.work()));
  }

  private static JobTrace.Interval describeRow(int stepIndex, int workerCount, long[] row) {
    return new JobTrace.Interval(
        stepIndex,
        workerCount,
        row[TraceField.SUPERSTEP_COUNT.getColumn()],
        row[TraceField.WORK.getColumn()],
        row[TraceField.BUSIEST_WORK.getColumn()],
        row[TraceField.REPEATED_WORK.getColumn()],
        (double) row[TraceField.BUSY_MICROS.getColumn()] / MICROS_PER_SECOND,
        (double) row[TraceField.BUSIEST_MICROS.getColumn()] / MICROS_PER_SECOND,
        (double) row[TraceField.WAIT_MICROS.getColumn()] / MICROS_PER_SECOND,
        row[TraceField.BYTES_SENT.getColumn()],
        row[TraceField.FRAME_COUNT.getColumn()],
        row[TraceField.BUSIEST_BYTES_RECEIVED.getColumn()]);
  }

  private static List<JobTrace.WorkerGroup> describeGroups(List<StageTrace> steps) {
    int workerCount = steps.getLast().workerCount;
    int groupCount = countGroups(workerCount);
    List<String> machines = steps.getLast().machines;
    long[] totals = new long[2 * groupCount];
    steps.stream()
        .filter(step -> step.workerCount == workerCount)
        .forEach(step -> Exchange.Reducer.SUM.merge(totals, step.groupMaxima));
    return IntStream.range(0, groupCount)
        .mapToObj(
            group ->
                new JobTrace.WorkerGroup(
                    findFirstRank(group, workerCount),
                    findFirstRank(group + 1, workerCount) - 1,
                    totals[2 * group],
                    (double) totals[2 * group + 1] / MICROS_PER_SECOND,
                    machines.isEmpty() ? null : machines.get(group)))
        .toList();
  }
}
