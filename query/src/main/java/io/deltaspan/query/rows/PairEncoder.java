package io.deltaspan.query.rows;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static io.deltaspan.query.routes.NearestSources.NO_SOURCE;
import static io.deltaspan.query.routes.VertexLabels.NO_VERTEX;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.route.RouteOptions;
import io.deltaspan.engine.route.RouteTree;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.routes.RouteExecutor;
import io.deltaspan.query.routes.VertexLabels;
import io.deltaspan.tables.RowWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the rows of a {@link PairTable} in the columns of {@link PairSelection#listColumns}. It
 * keeps what they need of each route as <em>steps</em>: edges that routes with a common start
 * share.
 */
final class PairEncoder {
  private static final int NO_STEP = -1;

  /** The columns from sequence to distance. */
  private static final int ROUTE_EDGE_COLUMN_COUNT = 6;

  private final PairTable table;
  private final PairSelection selection;
  private final ResultCatalog.Result result;
  private final VertexLabels labels = new VertexLabels();

  // By slot.
  private final int[] sourceKeys;
  private final int[] vertexKeys;
  private final int[] lastSteps;

  // By step.
  private final IntArrayList previousSteps = new IntArrayList();
  private final IntArrayList tailKeys = new IntArrayList();
  private final LongArrayList edgeIds = new LongArrayList();
  private final LongArrayList weights = new LongArrayList();

  /** Per attribute: with routes, the step's value, and otherwise the sum of its whole route. */
  private final LongArrayList[] values;

  private final RunningSum distanceSum;
  private final RunningSum[] attributeSums;
  private final int maxRowCount;
  private final int nominalRowCount;
  private long routeRowCount;

  /** Traces the routes, and fetches the ids. */
  PairEncoder(PairTable table, RouteExecutor.TaskMemory memory) {
    this.table = table;
    selection = table.selection;
    result = selection.getResult();
    maxRowCount = selection.getMaxRowCount();
    nominalRowCount = selection.getNominalRowCount();
    long[] sourceAddresses = result.requireDistances().getSpec().sourceAddresses();
    sourceKeys = new int[table.sources.length];
    vertexKeys = new int[sourceKeys.length];
    for (int slot : table.rows) {
      int source = table.sources[slot];
      sourceKeys[slot] =
          source == NO_SOURCE ? NO_VERTEX : labels.addVertex(sourceAddresses[source]);
      vertexKeys[slot] = labels.addVertex(table.addresses[slot]);
    }
    lastSteps = new int[sourceKeys.length];
    Arrays.fill(lastSteps, NO_STEP);
    values =
        Stream.generate(LongArrayList::new)
            .limit(selection.attributes().size())
            .toArray(LongArrayList[]::new);
    distanceSum = new RunningSum(result.layout().weightFormat(), result.isInbound());
    attributeSums =
        selection.attributes().stream()
            .map(attribute -> new RunningSum(attribute.format(), result.isInbound()))
            .toArray(RunningSum[]::new);
    RouteOptions options = selection.findRouteOptions();
    if (options != null) {
      table.traceRoutes(
          options,
          memory,
          selection.hasRoutes()
              ? (tree, slots) -> addRoutes(tree, slots, memory)
              : this::addLastSteps);
    }
    labels.fetchLabels(table.cells, selection.filters().hasGeometry());
  }

  private void addRoutes(RouteTree tree, int[] slots, RouteExecutor.TaskMemory memory) {
    int[] edgeCounts = new int[tree.getNodeCount()];
    for (int node : tree.getOrder()) {
      edgeCounts[node] = edgeCounts[tree.getParent(node)] + 1;
    }
    for (int target = 0; target < slots.length; target++) {
      routeRowCount += edgeCounts[tree.getTargetNode(target)];
    }
    // A client may have made up the cuts of a piece. Only a single pair cannot be cut.
    ExportSelection.requireValid(
        table.sources.length == table.slotsPerPair || routeRowCount <= nominalRowCount,
        "the piece is larger than those of the plan");
    if (routeRowCount > maxRowCount) {
      selection.checkPieceRows(routeRowCount, memory.getCapacityBytes());
      var _ = memory.expandReservation();
    }
    int[] stepOfNode = new int[tree.getNodeCount()];
    stepOfNode[RouteTree.ROOT] = NO_STEP;
    for (int node : tree.getOrder()) {
      stepOfNode[node] = addStep(tree, node);
      previousSteps.add(stepOfNode[tree.getParent(node)]);
      weights.add(tree.getWeight(node));
      for (int sum = 0; sum < values.length; sum++) {
        values[sum].add(tree.getSummand(sum, node));
      }
    }
    for (int target = 0; target < slots.length; target++) {
      lastSteps[slots[target]] = stepOfNode[tree.getTargetNode(target)];
    }
  }

  private void addLastSteps(RouteTree tree, int[] slots) {
    long[][] sums =
        IntStream.range(0, values.length).mapToObj(tree::computeSums).toArray(long[][]::new);
    for (int target = 0; target < slots.length; target++) {
      int node = tree.getTargetNode(target);
      if (node != RouteTree.ROOT) {
        lastSteps[slots[target]] = addStep(tree, node);
        for (int sum = 0; sum < values.length; sum++) {
          values[sum].add(sums[sum][node]);
        }
      }
    }
  }

  private int addStep(RouteTree tree, int node) {
    boolean hasEdges = selection.hasRoutes() || selection.hasPredecessors();
    tailKeys.add(hasEdges ? labels.addVertex(tree.getAddress(tree.getParent(node))) : NO_VERTEX);
    edgeIds.add(tree.getEdgeId(node));
    return edgeIds.size() - 1;
  }

  /** Returns the rows as a whole file. */
  byte[] encodeTable() {
    ExportSelection filters = selection.filters();
    return filters
        .format()
        .encodeTable(
            selection.listColumns(),
            result.layout().weightFormat(),
            filters.verbatimIds(),
            this::writeRows);
  }

  /** Returns the steps of a route in the direction of travel, and starts its sums. */
  private IntArrayList startRoute(int slot) {
    IntArrayList steps = new IntArrayList();
    for (int step = lastSteps[slot]; step != NO_STEP; step = previousSteps.getInt(step)) {
      steps.add(step);
    }
    if (!result.isInbound()) {
      IntArrays.reverse(steps.elements(), 0, steps.size());
    }
    distanceSum.reset();
    Arrays.stream(attributeSums).forEach(RunningSum::reset);
    return steps;
  }

  /** Returns an attribute's sum after {@code step}. The steps of a route must come in order. */
  private long advanceSum(int sum, int step) {
    long value = step == NO_STEP ? 0 : values[sum].getLong(step);
    return selection.hasRoutes() ? attributeSums[sum].addValue(value) : value;
  }

  private void writeRows(RowWriter rows) {
    rows.addMetadata(result.describeOrigin());
    for (int slot : table.rows) {
      if (!selection.hasRoutes()) {
        writePair(rows, slot);
      } else if (table.isReached(slot)) {
        writeRoute(rows, slot);
      } else {
        writeMissingRoute(rows, slot);
      }
    }
  }

  private void writePair(RowWriter rows, int slot) {
    labels.writeId(rows, sourceKeys[slot]);
    labels.writeId(rows, vertexKeys[slot]);
    ExportSelection base = selection.base();
    if (base != null) {
      writeNumber(rows, table.baseDistances[slot], base.result().layout().weightFormat());
    }
    writeNumber(rows, table.distances[slot], result.layout().weightFormat());
    writeRank(rows, slot);
    if (base != null && selection.hasBaseSources()) {
      writeBaseSource(rows, base, table.baseSources[slot]);
    }
    int step = lastSteps[slot];
    if (selection.hasPredecessors()) {
      int predecessor = step == NO_STEP ? NO_VERTEX : tailKeys.getInt(step);
      labels.writeId(rows, predecessor);
      if (step == NO_STEP) {
        rows.addEmpty();
      } else {
        rows.addId(edgeIds.getLong(step));
      }
      int vertex = vertexKeys[slot];
      boolean isInbound = result.isInbound();
      finishRow(
          rows, slot, step, isInbound ? vertex : predecessor, isInbound ? predecessor : vertex);
    } else {
      finishRow(rows, slot, step, vertexKeys[slot]);
    }
  }

  private static void writeBaseSource(RowWriter rows, ExportSelection base, int source) {
    if (source == NO_SOURCE) {
      rows.addEmpty();
    } else if (base.result().names() == null) {
      rows.addVertexId(source, base.result().requireDistances().getSpec().sourceIds()[source]);
    } else {
      byte[] name = PairTable.listSourceNames(base).get(source).getBytes(StandardCharsets.UTF_8);
      rows.addVertexName(source, name, 0, name.length);
    }
  }

  private void writeRoute(RowWriter rows, int slot) {
    IntArrayList route = startRoute(slot);

    boolean isInbound = result.isInbound();
    int start = isInbound ? vertexKeys[slot] : sourceKeys[slot];
    for (int sequence = 1; sequence <= route.size(); sequence++) {
      int step = route.getInt(sequence - 1);
      boolean isLast = sequence == route.size();
      int end =
          isInbound
              ? tailKeys.getInt(step)
              : isLast ? vertexKeys[slot] : tailKeys.getInt(route.getInt(sequence));
      long distance = distanceSum.addValue(weights.getLong(step));
      writeRouteEnds(rows, slot);
      rows.addId(sequence);
      rows.addId(edgeIds.getLong(step));
      labels.writeId(rows, start);
      labels.writeId(rows, end);
      rows.addWeight(weights.getLong(step));
      rows.addWeight(isLast ? table.distances[slot] : distance);
      writeRank(rows, slot);
      finishRow(rows, slot, step, start, end);
      start = end;
    }
    if (!distanceSum.matchesDistance(table.distances[slot])) {
      throw new DeltaspanException(
          ErrorCode.DATA_LOST, "the edges of a route do not add up to its stored distance");
    }
  }

  private void writeRouteEnds(RowWriter rows, int slot) {
    labels.writeId(rows, result.isInbound() ? vertexKeys[slot] : sourceKeys[slot]);
    labels.writeId(rows, result.isInbound() ? sourceKeys[slot] : vertexKeys[slot]);
  }

  private void writeMissingRoute(RowWriter rows, int slot) {
    writeRouteEnds(rows, slot);
    for (int column = 0; column < ROUTE_EDGE_COLUMN_COUNT; column++) {
      rows.addEmpty();
    }
    writeRank(rows, slot);
    finishRow(rows, slot, NO_STEP, NO_VERTEX);
  }

  private void writeRank(RowWriter rows, int slot) {
    if (selection.hasRanks()) {
      long rank = table.isReached(slot) ? 1 + slot % table.slotsPerPair : UNREACHABLE;
      writeNumber(rows, rank, WeightFormat.INTEGER);
    }
  }

  /** Writes the sums at the head of {@code step}, and the geometry of {@code keys}. */
  private void finishRow(RowWriter rows, int slot, int step, int... keys) {
    for (int sum = 0; sum < values.length; sum++) {
      long value = table.isReached(slot) ? advanceSum(sum, step) : UNREACHABLE;
      writeNumber(rows, value, selection.attributes().get(sum).format());
    }
    if (selection.filters().hasGeometry()) {
      labels.writeGeometry(rows, keys);
    }
    rows.endRow();
  }

  private static void writeNumber(RowWriter rows, long value, WeightFormat format) {
    if (value == UNREACHABLE) {
      rows.addEmpty();
    } else {
      rows.addNumber(value, format);
    }
  }
}
