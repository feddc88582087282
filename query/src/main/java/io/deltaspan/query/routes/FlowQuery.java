package io.deltaspan.query.routes;

import io.deltaspan.api.FlowRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.OrderedWindow;
import io.deltaspan.engine.route.RouteOptions;
import io.deltaspan.engine.route.RouteTracer;
import io.deltaspan.format.ExactSum;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.schema.PairList;
import io.deltaspan.tables.schema.TableOptions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Sums one table of demands over the routes of its pairs. The node that gets the request holds the
 * table and the totals, in the memory for responses; the cells trace the routes.
 */
public final class FlowQuery implements AutoCloseable {
  /** Receives the fraction of the rows that is routed. */
  public interface ProgressListener {
    void reportProgress(double fraction) throws IOException;
  }

  private static final int MAX_TASK_ROW_COUNT = 1 << 17;

  /** The arrays of a task, and its calls for distances. */
  private static final int BYTES_PER_TASK_ROW = 80;

  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(10);
  private static final RouteOptions OPTIONS =
      new RouteOptions(RouteOptions.Detail.ALL_ARCS, List.of(), false);

  /**
   * A task has routed its rows up to {@code nextRow}, and had no memory for those from there to
   * {@code end}. Both are positions in the order by source.
   *
   * @param requiredBytes the size of the totals with the tree of {@code nextRow}
   */
  private record RoutedRows(int nextRow, int end, long requiredBytes, int[] unreachedRows) {}

  private final RouteService service;
  private final FlowRequest request;
  private final TableFormat format;
  private final ResultCells cells;
  private final long maxMemoryBytes;
  private final MemoryPool.Reservation memory;
  private final PairList table;
  private final FlowTotals totals;
  private final List<String> notes = new ArrayList<>();
  private long tableBytes;
  private int maxNameBytes;

  // By the index of an id in the table.
  private final long[] addresses;
  private final int[] sourceIndexes;

  /** Reads and validates the table in {@code input}. */
  public FlowQuery(
      RouteService service,
      ReadResources resources,
      String jobId,
      FlowRequest request,
      InputStream input)
      throws IOException {
    this.service = service;
    this.request = request;
    ResultCatalog.Result result = service.results.openResult(jobId);
    cells = service.openCells(result);
    format = VertexLabels.parseFormat(result, request.format(), request.geometry());
    DistanceResult distances = result.requireDistances();
    maxMemoryBytes = 4 * resources.requestBytes();
    memory = resources.reserveResponse(0);
    try {
      PairList.Options options =
          new PairList.Options(
              true,
              result.isInbound(),
              request.piped(),
              request.columns(),
              request.decimalSeparator(),
              TableOptions.create(
                  request.skipLines(), request.keepTotals(), request.allowMissingNewline()));
      table =
          PairList.readFile(
              request.fileName(),
              input,
              options,
              () -> result.names() != null,
              sizeBytes -> {
                tableBytes = sizeBytes;
                reserveMemory(sizeBytes);
              });
      notes.addAll(table.notes());
      totals = new FlowTotals(table.demandFormat());
      addresses = service.resolver.findAddresses(result.snapshot(), table.ids());
      sourceIndexes = table.ids().stream().mapToInt(distances::findSourceIndex).toArray();
      checkIds();
    } catch (IOException | RuntimeException | Error failure) {
      memory.close();
      throw failure;
    }
  }

  private void reserveMemory(long sizeBytes) {
    if (sizeBytes > maxMemoryBytes) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the demands and their flows need more than %d MiB, a quarter of this node's memory; split %s by source, and add the flows of the parts"
              .formatted(maxMemoryBytes >> 20, request.fileName()));
    }
    memory.resize(sizeBytes, MEMORY_TIMEOUT);
  }

  private boolean isKnown(int row) {
    return sourceIndexes[table.sources()[row]] >= 0
        && addresses[table.vertices()[row]] != VertexAddress.ABSENT;
  }

  private void checkIds() {
    BitSet unknownRows = new BitSet();
    IntStream.range(0, table.sources().length)
        .filter(row -> !isKnown(row))
        .forEach(unknownRows::set);
    int row = unknownRows.nextSetBit(0);
    if (row >= 0) {
      ResultCatalog.Result result = cells.getResult();
      String cause =
          table.locator().apply(row)
              + (sourceIndexes[table.sources()[row]] < 0
                  ? ": source %s is not a source of job %s"
                      .formatted(table.ids().get(table.sources()[row]), result.job().jobId())
                  : ": vertex %s is not a vertex of snapshot '%s'"
                      .formatted(table.ids().get(table.vertices()[row]), result.snapshot().name()));
      if (!request.skipUnknownIds()) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT, cause + "; pass --skip-unknown-ids to skip such rows");
      }
      notes.add("skipped %s with an unknown id; %s".formatted(describeRows(unknownRows), cause));
    }
    if (cells.getResult().names() != null && format == TableFormat.CSV) {
      Map<CsvIdNote, String> examples = new EnumMap<>(CsvIdNote.class);
      table.ids().forEach(id -> CsvIdNote.recordExample(examples, id, request.verbatimIds()));
      notes.addAll(CsvIdNote.describeExamples(examples));
    }
  }

  private String describeRows(BitSet rows) {
    ExactSum demand = new ExactSum(table.demandFormat());
    rows.stream().forEach(row -> demand.add(table.demands()[row]));
    return "%d of %d rows, whose demand is %s,"
        .formatted(
            rows.cardinality(),
            table.sources().length,
            table.demandFormat().formatSum(demand.toDecimal()));
  }

  /** Routes all demands, and returns the notes for the user. */
  public List<String> computeFlows(ProgressListener listener) throws IOException {
    // The rows without a demand or with an unknown id get the key 0.
    KeyGroups bySource =
        KeyGroups.groupByKey(
            IntStream.range(0, table.sources().length)
                .map(
                    row ->
                        isKnown(row) && table.demands()[row] != 0
                            ? 1 + sourceIndexes[table.sources()[row]]
                            : 0)
                .toArray());
    int[] cuts = cutTasks(bySource.starts());
    BitSet unreachedRows = new BitSet();
    OrderedWindow.runTasks(
        IntStream.range(1, cuts.length).iterator(),
        service.getExecutor()::countThreads,
        task -> submitRows(bySource.order(), cuts[task - 1], cuts[task], 0),
        first -> {
          Arrays.stream(first.unreachedRows()).forEach(unreachedRows::set);
          for (RoutedRows routed = first; ; ) {
            long totalsBytes = Math.max(routed.requiredBytes(), totals.estimateMemoryBytes());
            reserveMemory(tableBytes + totalsBytes);
            if (routed.nextRow() == routed.end()) {
              break;
            }
            routed =
                Futures.awaitOrCancel(
                    submitRows(bySource.order(), routed.nextRow(), routed.end(), totalsBytes));
          }
          listener.reportProgress((double) first.end() / bySource.order().length);
        });
    maxNameBytes = service.resolver.findMaxNameBytes(cells.getResult().snapshot());
    memory.resize(
        tableBytes + totals.estimateMemoryBytes() + totals.estimatePieceBytes(maxNameBytes),
        MEMORY_TIMEOUT);
    if (!unreachedRows.isEmpty()) {
      notes.add(
          "%s are unreachable; the first is %s"
              .formatted(
                  describeRows(unreachedRows), table.locator().apply(unreachedRows.nextSetBit(0))));
    }
    return notes;
  }

  /**
   * A task has whole sources, unless one has too many rows. They share their rounds, so there are
   * only as many tasks as the threads, the memory and the cells' caches call for.
   */
  private int[] cutTasks(int[] starts) {
    SnapshotLayout layout = cells.getResult().layout();
    long[] sweepCounts = new long[starts.length - 1];
    Arrays.setAll(
        sweepCounts,
        key ->
            key == 0 ? 0 : RouteTracer.estimateSweepCount(layout, starts[key + 1] - starts[key]));
    long maxSweepCount =
        Math.min(
            cells.countBlockSweeps(),
            Math.ceilDiv(Arrays.stream(sweepCounts).sum(), service.getExecutor().countThreads()));
    IntArrayList cuts = IntArrayList.of(starts[1]);
    long sweepCount = 0;
    int sourceCount = 0;
    for (int key = 1; key + 1 < starts.length; key++) {
      if (starts[key] > cuts.topInt()
          && ((sweepCount >= maxSweepCount && sourceCount >= ResultCells.MIN_BLOCK_SOURCE_COUNT)
              || starts[key + 1] - cuts.topInt() > MAX_TASK_ROW_COUNT)) {
        cuts.add(starts[key]);
        sweepCount = 0;
        sourceCount = 0;
      }
      sweepCount += sweepCounts[key];
      sourceCount += starts[key] < starts[key + 1] ? 1 : 0;
      while (starts[key + 1] - cuts.topInt() > MAX_TASK_ROW_COUNT) {
        cuts.add(cuts.topInt() + MAX_TASK_ROW_COUNT);
      }
    }
    cuts.add(starts[starts.length - 1]);
    return cuts.toIntArray();
  }

  /** The caller keeps {@code reservedBytes} for the totals until the task ends. */
  private Future<RoutedRows> submitRows(int[] order, int start, int end, long reservedBytes) {
    return service
        .getExecutor()
        .submitTask(
            this,
            end - start,
            (long) BYTES_PER_TASK_ROW * (end - start),
            taskMemory -> routeRows(order, start, end, reservedBytes, taskMemory));
  }

  /** Returns early if the totals need memory, for which only the request's own thread may wait. */
  private RoutedRows routeRows(
      int[] order, int start, int end, long reservedBytes, RouteTracer.Memory taskMemory) {
    int[] rows = Arrays.copyOfRange(order, start, end);
    int[] sources =
        KeyGroups.selectInts(sourceIndexes, KeyGroups.selectInts(table.sources(), rows));
    long[] targets = KeyGroups.selectLongs(addresses, KeyGroups.selectInts(table.vertices(), rows));
    long[] distances = cells.readPairs(sources, targets, WeightFormat.OVERFLOW, true);
    IntArrayList reachedPairs = new IntArrayList(rows.length);
    IntArrayList unreachedRows = new IntArrayList();
    for (int pair = 0; pair < rows.length; pair++) {
      if (distances[pair] == WeightFormat.UNREACHABLE) {
        unreachedRows.add(rows[pair]);
      } else {
        reachedPairs.add(pair);
      }
    }
    int[] reached = reachedPairs.toIntArray();
    long[] demands = KeyGroups.selectLongs(table.demands(), KeyGroups.selectInts(rows, reached));
    int[] nextRow = {end};
    long[] requiredBytes = {0};
    LongPredicate reserver =
        sizeBytes -> {
          requiredBytes[0] = sizeBytes;
          return sizeBytes <= reservedBytes
              || (tableBytes + sizeBytes <= maxMemoryBytes
                  && memory.tryGrowing(tableBytes + sizeBytes));
        };
    var _ =
        cells
            .createTracer(OPTIONS, taskMemory)
            .traceRoutes(
                KeyGroups.selectInts(sources, reached),
                KeyGroups.selectLongs(targets, reached),
                totals.getFlowBytes(),
                (tree, first, last) -> {
                  boolean isAdded =
                      totals.addRoutes(tree, Arrays.copyOfRange(demands, first, last), reserver);
                  nextRow[0] = isAdded ? end : start + reached[first];
                  return isAdded;
                });
    return new RoutedRows(nextRow[0], end, requiredBytes[0], unreachedRows.toIntArray());
  }

  /** Writes the result of {@link #computeFlows}. */
  public void writeTable(OutputStream output) throws IOException {
    totals.writeTable(
        cells, format, request.verbatimIds(), request.geometry(), maxNameBytes, output);
  }

  @Override
  public void close() {
    memory.close();
  }
}
