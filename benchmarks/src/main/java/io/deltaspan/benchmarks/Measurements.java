package io.deltaspan.benchmarks;

import io.deltaspan.api.Job;
import io.deltaspan.cli.TextTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The values of each measurement over the repeats, and the counters of its last job. */
final class Measurements {
  private final Map<String, List<Double>> valuesByName = new LinkedHashMap<>();
  private final Map<String, Job.Metrics> metricsByName = new LinkedHashMap<>();

  void addValue(String name, double value) {
    valuesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
    System.err.println(name + ": " + formatValue(value));
  }

  void addJob(String name, double seconds, Job job) {
    addValue(name + " s", seconds);
    metricsByName.put(name, job.metrics());
  }

  /** Returns the counters of the last job called {@code name}. */
  Job.Metrics getMetrics(String name) {
    return Objects.requireNonNull(metricsByName.get(name));
  }

  boolean contains(String name) {
    return valuesByName.containsKey(name);
  }

  /** Returns the median; of an even count, the higher of the middle values. */
  double getMedian(String name) {
    List<Double> sorted = valuesByName.getOrDefault(name, List.of()).stream().sorted().toList();
    return sorted.get(sorted.size() / 2);
  }

  /** Returns the sum of the first value of each of {@code names} that was measured. */
  double sumFirstValues(String... names) {
    return Stream.of(names)
        .map(valuesByName::get)
        .filter(Objects::nonNull)
        .mapToDouble(List::getFirst)
        .sum();
  }

  String formatValues() {
    TextTable table = new TextTable().addRow("measurement", "median", "runs");
    valuesByName.forEach(
        (name, values) ->
            table.addRow(
                name,
                formatValue(getMedian(name)),
                values.stream().map(Measurements::formatValue).collect(Collectors.joining(" "))));
    return table.toString();
  }

  /** Returns {@code name=median} for every measurement, on one line. */
  String formatMedians() {
    return valuesByName.keySet().stream()
        .map(name -> name + "=" + formatValue(getMedian(name)))
        .collect(Collectors.joining(" "));
  }

  String formatCounters() {
    TextTable table = new TextTable();
    table.addRow(
        "last job",
        "steps",
        "attempts",
        "supersteps",
        "bytes_sent",
        "bytes/frame",
        "relaxations/arc",
        "work_imbalance",
        "receive_imbalance",
        "result_bytes");
    metricsByName.forEach(
        (name, metrics) ->
            table.addRow(
                name,
                metrics.stepCount(),
                metrics.attemptCount(),
                metrics.superstepCount(),
                metrics.bytesSent(),
                metrics.bytesSent() / Math.max(1, metrics.frameCount()),
                formatValue(metrics.relaxationsPerArc()),
                formatValue(metrics.workImbalance()),
                formatValue(metrics.receiveImbalance()),
                metrics.resultBytes()));
    return table.toString();
  }

  static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  static String formatValue(double value) {
    return String.format(Locale.ROOT, "%.3f", value);
  }
}
