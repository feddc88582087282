package io.deltaspan.benchmarks;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import io.deltaspan.api.Distance;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.format.WeightFormat;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Times reads of a depot run's result through the Java client, and checks what they return. */
record ResultReadTimer(
    DeltaspanClient client,
    String jobId,
    Path directory,
    AnswerChecker checker,
    Measurements measurements) {
  private static final long EXPORT_ROW_COUNT = 64L << 20;
  private static final long SERVER_EXPORT_ROW_COUNT = 256L << 20;
  private static final int PATH_COUNT = 100;

  void timePointReads() {
    boolean float64 = client.getSnapshot(Workload.SNAPSHOT).weightType().equals("float64");
    List<Distance> samples = checker.listPointSamples();
    timeRequests(
        "reads",
        samples,
        sample -> client.getDistance(jobId, sample.source(), sample.vertex()),
        distance -> distance);
    timeRequests(
        "path",
        samples.subList(0, Math.min(PATH_COUNT, samples.size())),
        sample -> client.getPath(jobId, sample.source(), sample.vertex()),
        path -> sumPath(path, float64));
  }

  /** Times {@code request} alone, and then compares its response with the oracle's sample. */
  private <T> void timeRequests(
      String label,
      List<Distance> samples,
      Function<Distance, T> request,
      Function<T, Distance> toDistance) {
    double[] latencyMillis = new double[samples.size()];
    for (int index = 0; index < latencyMillis.length; index++) {
      long startNanos = System.nanoTime();
      T response = request.apply(samples.get(index));
      latencyMillis[index] = (System.nanoTime() - startNanos) / 1e6;
      AnswerChecker.requireEqual(label, samples.get(index), toDistance.apply(response));
    }
    Arrays.sort(latencyMillis);
    measurements.addValue(label + " p50 ms", latencyMillis[latencyMillis.length / 2]);
    measurements.addValue(label + " p99 ms", latencyMillis[latencyMillis.length * 99 / 100]);
  }

  /** Checks that the edges are consecutive, and returns their last vertex and total weight. */
  static Distance sumPath(ShortestPath path, boolean float64) {
    String vertex = path.source();
    BigDecimal length = BigDecimal.ZERO;
    for (ShortestPath.Edge edge : path.edges()) {
      AnswerChecker.requireEqual("path vertex", vertex, edge.source());
      vertex = edge.target();
      length =
          length.add(
              float64
                  ? new BigDecimal(Double.parseDouble(edge.weight()))
                  : new BigDecimal(edge.weight()));
    }
    return path.distance() == null
        ? new Distance(path.source(), path.vertex(), null)
        : new Distance(
            path.source(),
            vertex,
            (float64 ? WeightFormat.FLOAT64 : WeightFormat.INTEGER).formatSum(length));
  }

  /** Exports as many depots as give about {@link #EXPORT_ROW_COUNT} rows, to synced files. */
  void timeExports(List<String> depots) throws IOException {
    List<String> sources = selectSources(depots, EXPORT_ROW_COUNT);
    for (String format : List.of("csv", "parquet")) {
      ExportRequest request = new ExportRequest(sources, null, null, format);
      Path file = directory.resolve("export." + format);
      double seconds = exportFile(request, file);
      long rowCount = checkDistances(List.of(file), sources);
      measurements.addValue("export " + format + " M rows/s", rowCount / seconds / 1e6);
      Files.delete(file);
    }
    timeServerExport(selectSources(depots, SERVER_EXPORT_ROW_COUNT));
  }

  private List<String> selectSources(List<String> depots, long rowCount) {
    long vertexCount = client.getSnapshot(Workload.SNAPSHOT).vertexCount();
    return depots.subList(0, Math.clamp(rowCount / vertexCount, 1, depots.size()));
  }

  private void timeServerExport(List<String> sources) throws IOException {
    ExportRequest request = new ExportRequest(sources, null, null, "parquet");
    long startNanos = System.nanoTime();
    Path parts =
        Path.of(
            client.exportOnServer(jobId, "benchmark", request, ProgressListener.NONE).directory());
    double seconds = Measurements.getSecondsSince(startNanos);
    try (Stream<Path> files = Files.list(parts)) {
      long rowCount =
          checkDistances(
              files.filter(file -> file.toString().endsWith(".parquet")).toList(), sources);
      measurements.addValue("server export M rows/s", rowCount / seconds / 1e6);
    }
    TemporaryCluster.deleteRecursively(parts);
  }

  private long checkDistances(List<Path> files, List<String> sources) {
    ExactSum sum =
        files.parallelStream()
            .map(ResultReadTimer::sumDistances)
            .collect(ExactSum::new, ExactSum::addAll, ExactSum::addAll);
    checker.checkExport(sum.getCount(), sum.getValue(), sources);
    return sum.getCount();
  }

  private static ExactSum sumDistances(Path file) {
    try {
      return file.toString().endsWith(".csv") ? sumCsvDistances(file) : sumParquetDistances(file);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static ExactSum sumCsvDistances(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines
          .parallel()
          .filter(line -> !line.equals("source,vertex,distance"))
          .map(line -> line.substring(line.lastIndexOf(',') + 1))
          .collect(ExactSum::new, ExactSum::addDecimal, ExactSum::addAll);
    }
  }

  private static ExactSum sumParquetDistances(Path parquetFile) throws IOException {
    ExactSum sum = new ExactSum();
    readRows(
        parquetFile,
        row -> {
          if (row.getValue(2) instanceof Long distance) {
            sum.addInteger(distance);
          } else {
            sum.addDecimal(String.valueOf(row.getValue(2)));
          }
        });
    return sum;
  }

  /**
   * Times the depot-by-target table, which must have the oracle's samples, and then every vertex's
   * nearest depot, which must agree with the table at the targets.
   */
  void timeTables(List<String> depots) throws IOException {
    List<String> targets = checker.listTargets();
    Path file = directory.resolve("table.parquet");
    measurements.addValue(
        "table s", exportFile(new ExportRequest(null, targets, null, "parquet"), file));
    Set<Distance> missingSamples = new HashSet<>(checker.listTableSamples());
    Map<String, Distance> nearestRows = new HashMap<>();
    AtomicLong rowCount = new AtomicLong();
    readRows(
        file,
        reader -> {
          Distance row = toDistance(reader);
          rowCount.incrementAndGet();
          missingSamples.remove(row);
          if (row.distance() != null) {
            nearestRows.merge(row.vertex(), row, ResultReadTimer::selectNearer);
          }
        });
    AnswerChecker.requireEqual("table rows", (long) depots.size() * targets.size(), rowCount.get());
    AnswerChecker.requireEqual("missing table rows", Set.of(), missingSamples);
    measurements.addValue(
        "nearest s", exportFile(new ExportRequest(null, null, null, true, "parquet", null), file));
    LongSet targetIds = LongOpenHashSet.toSet(targets.stream().mapToLong(Long::parseLong));
    readRows(
        file,
        reader -> {
          if (targetIds.contains(reader.getLong(1))) {
            Distance row = toDistance(reader);
            nearestRows.remove(row.vertex(), row);
          }
        });
    AnswerChecker.requireEqual("missing nearest rows", Map.of(), nearestRows);
    Files.delete(file);
  }

  private static Distance selectNearer(Distance earlier, Distance later) {
    return new BigDecimal(later.distance()).compareTo(new BigDecimal(earlier.distance())) < 0
        ? later
        : earlier;
  }

  private double exportFile(ExportRequest request, Path file) {
    long startNanos = System.nanoTime();
    client.exportResult(jobId, request, file, ProgressListener.NONE);
    return Measurements.getSecondsSince(startNanos);
  }

  static void readRows(Path parquetFile, Consumer<RowReader> consumer) throws IOException {
    try (ParquetFileReader reader = ParquetFileReader.open(InputFile.of(parquetFile));
        RowReader row = reader.rowReader()) {
      while (row.hasNext()) {
        row.next();
        consumer.accept(row);
      }
    }
  }

  static Distance toDistance(RowReader row) {
    return new Distance(
        String.valueOf(row.getValue(0)),
        String.valueOf(row.getValue(1)),
        row.getValue(2) instanceof Double distance
            ? WeightFormat.FLOAT64.format(Double.doubleToLongBits(distance))
            : row.getValue(2) instanceof BigDecimal decimal
                ? decimal.stripTrailingZeros().toPlainString()
                : Objects.toString(row.getValue(2), null));
  }
}
