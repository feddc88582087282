package io.deltaspan.benchmarks;

import io.deltaspan.cli.TextTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Named samples from many threads. A miss is an infinite sample. */
final class Samples {
  private final Map<String, List<Double>> valuesByName = new TreeMap<>();

  synchronized void addValue(String name, double value) {
    valuesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }

  /** Returns the nearest-rank percentile, or NaN without samples. */
  synchronized double getPercentile(String name, int percent) {
    List<Double> sorted = listValues(name).stream().sorted().toList();
    return sorted.isEmpty()
        ? Double.NaN
        : sorted.get(Math.ceilDiv(sorted.size() * percent, 100) - 1);
  }

  synchronized long countMisses(String name) {
    return listValues(name).stream().filter(value -> value.isInfinite()).count();
  }

  private List<Double> listValues(String name) {
    return valuesByName.getOrDefault(name, List.of());
  }

  synchronized String formatPercentiles() {
    TextTable table = new TextTable();
    table.addRow("measurement", "count", "misses", "p50", "p95", "p99", "max");
    valuesByName.forEach(
        (name, values) ->
            table.addRow(
                name,
                values.size(),
                countMisses(name),
                Measurements.formatValue(getPercentile(name, 50)),
                Measurements.formatValue(getPercentile(name, 95)),
                Measurements.formatValue(getPercentile(name, 99)),
                Measurements.formatValue(getPercentile(name, 100))));
    return table.toString();
  }
}
