package io.deltaspan.faults;

import io.deltaspan.api.Change;
import io.deltaspan.api.SnappedPoints;
import io.deltaspan.faults.NetworkSpec.Weights;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A road-like graph with an attribute and coordinates. Vertices are lattice indexes and edges are
 * row indexes here; their ids are scrambled. A directed network has one-way and two-way rows.
 */
final class Network {
  static final String ATTRIBUTE = "km";

  private static final int ID_MULTIPLIER = 0x9E3779B1;
  private static final int ID_INVERSE =
      BigInteger.valueOf(ID_MULTIPLIER).modInverse(BigInteger.ONE.shiftLeft(32)).intValue();
  private static final int HIGHWAY_SPACING = 16;
  private static final int CLOSED = -1;

  /** Coordinates have units of 1e-7 degrees. */
  private static final int LATTICE_SPACING = 10_000;

  private static final double EARTH_RADIUS_METERS = 6_371_008.8;

  private final NetworkSpec spec;
  private final int side;
  private final WeightFormat format;
  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList targets = new IntArrayList();
  private final IntArrayList forwardCosts = new IntArrayList();
  private final IntArrayList reverseCosts = new IntArrayList();
  private final IntArrayList lengths = new IntArrayList();
  private final BitSet openRows = new BitSet();
  private final int[] degrees;
  private final int[] longitudes;
  private final int[] latitudes;

  /** The rows, or the vertices, of the last edit. */
  private final Map<Change, BitSet> changes = new EnumMap<>(Change.class);

  Network(NetworkSpec spec) {
    this.spec = spec;
    side = spec.side();
    format =
        spec.weights() == Weights.EXACT_DOUBLE
            ? WeightFormat.FLOAT64
            : new WeightFormat(false, spec.weights() == Weights.DECIMAL ? 2 : 0);
    degrees = new int[side * side + spec.edits().size()];
    longitudes = new int[side * side];
    latitudes = new int[side * side];
    SplittableRandom random = new SplittableRandom(spec.seed());
    IntStream.range(0, side * side).forEach(vertex -> addVertex(vertex, random));
    for (int index = 0; index < spec.edits().size(); index++) {
      changes.clear();
      applyEdit(spec.edits().get(index), side * side + index);
    }
  }

  static long toId(int index) {
    return Integer.toUnsignedLong(index * ID_MULTIPLIER);
  }

  /** Returns the longitude or latitude of a lattice position, with the 7 decimals that count. */
  static double toDegrees(double position) {
    return Math.rint(position * LATTICE_SPACING) / 1e7;
  }

  private void addVertex(int vertex, SplittableRandom random) {
    int column = vertex % side;
    int row = vertex / side;
    moveVertex(vertex, random);
    boolean isFree = spec.shape() == NetworkSpec.Shape.EXPRESS && column % 50 < 4 && row % 50 < 4;
    if (column + 1 < side) {
      addRow(vertex, vertex + 1, isFree ? 0 : drawRoadCost(row, random), random);
    }
    if (row + 1 < side && (column % HIGHWAY_SPACING == 0 || random.nextInt(3) > 0)) {
      addRow(vertex, vertex + side, isFree ? 0 : drawRoadCost(column, random), random);
    }
    switch (spec.shape()) {
      case PORTS -> {
        int portCount = side / HIGHWAY_SPACING;
        for (int link = 0;
            column % HIGHWAY_SPACING + row % HIGHWAY_SPACING == 0 && link < 8;
            link++) {
          int port =
              HIGHWAY_SPACING * (side * random.nextInt(portCount) + random.nextInt(portCount));
          addRow(vertex, port, random.nextInt(1000, 1900), random);
        }
      }
      case HUBS -> {
        if (random.nextInt(5) == 0) {
          addRow(vertex, side * side / 40 * random.nextInt(40), random.nextInt(300, 9000), random);
        }
      }
      case EXPRESS -> {
        if (row + 12 < side && random.nextInt(3) == 0) {
          addRow(vertex, vertex + 12 * side, random.nextInt(600, 6000), random);
        }
      }
    }
  }

  private static int drawRoadCost(int line, SplittableRandom random) {
    return line % HIGHWAY_SPACING == 0 ? random.nextInt(20, 30) : random.nextInt(60, 140);
  }

  private void moveVertex(int vertex, SplittableRandom random) {
    longitudes[vertex] = vertex % side * LATTICE_SPACING + random.nextInt(LATTICE_SPACING);
    latitudes[vertex] = vertex / side * LATTICE_SPACING + random.nextInt(LATTICE_SPACING);
    markChange(Change.SET_VERTICES, vertex);
  }

  private void addRow(int source, int target, int cost, SplittableRandom random) {
    sources.add(source);
    targets.add(target);
    forwardCosts.add(cost);
    boolean isOneWay = spec.directed() && random.nextInt(12) == 0;
    reverseCosts.add(
        isOneWay ? CLOSED : spec.directed() ? cost + random.nextInt(1 + cost / 8) : cost);
    lengths.add(random.nextInt(1000));
    setRowOpen(sources.size() - 1, true);
  }

  private void setRowOpen(int row, boolean isOpen) {
    openRows.set(row, isOpen);
    degrees[sources.getInt(row)] += isOpen ? 1 : -1;
    degrees[targets.getInt(row)] += isOpen ? 1 : -1;
    markChange(isOpen ? Change.ADD_EDGES : Change.REMOVE_EDGES, row);
  }

  private void markChange(Change change, int index) {
    changes.computeIfAbsent(change, _ -> new BitSet()).set(index);
  }

  private void applyEdit(NetworkSpec.Edit edit, int newVertex) {
    SplittableRandom random = new SplittableRandom(edit.seed());
    // Half of the districts surround a depot, so that they change most of its distances.
    int center =
        random.nextBoolean()
            ? spec.listSiteIndexes(2)[random.nextInt(2)]
            : random.nextInt(side * side);
    int radius = 2 << random.nextInt(4);
    IntArrayList district =
        IntArrayList.toList(
            openRows.stream()
                .filter(
                    row ->
                        Math.abs(sources.getInt(row) % side - center % side) <= radius
                            && Math.abs(sources.getInt(row) / side - center / side) <= radius));
    Collections.shuffle(district, random);
    switch (edit.kind()) {
      // The oracles have no isolated vertices.
      case CLOSURE ->
          district
              .intStream()
              .filter(
                  row -> Math.min(degrees[sources.getInt(row)], degrees[targets.getInt(row)]) > 2)
              .limit(20)
              .forEach(row -> setRowOpen(row, false));
      case LIGHTER_EDGES -> district.forEach(row -> scaleCosts(row, random.nextDouble(0.1, 0.9)));
      case HEAVIER_EDGES -> district.forEach(row -> scaleCosts(row, random.nextDouble(1.5, 4)));
      case ADDED_EDGES -> {
        if (openRows.nextClearBit(0) < sources.size()) {
          setRowOpen(openRows.nextClearBit(0), true);
        }
        addRow(center, newVertex, random.nextInt(50), random);
        addRow(newVertex, sources.getInt(district.getInt(0)), random.nextInt(50), random);
        if (random.nextBoolean()) {
          addRow(center, random.nextInt(side * side), random.nextInt(2000), random);
        }
      }
      case ATTRIBUTES_AND_COORDINATES -> {
        moveVertex(center, random);
        for (int row : district) {
          lengths.set(row, random.nextInt(1000));
          markChange(Change.UPDATE_ATTRIBUTES, row);
        }
      }
      case SCATTERED ->
          random
              .ints(400, 0, sources.size())
              .filter(openRows::get)
              .forEach(row -> scaleCosts(row, random.nextDouble(0.5, 4)));
      case REFRESH ->
          openRows.stream()
              .filter(_ -> random.nextInt(10) > 0)
              .forEach(row -> scaleCosts(row, random.nextDouble(0.8, 1.25)));
    }
  }

  private void scaleCosts(int row, double factor) {
    for (IntArrayList costs : List.of(forwardCosts, reverseCosts)) {
      if (costs.getInt(row) != CLOSED) {
        costs.set(row, (int) Math.round(costs.getInt(row) * factor));
      }
    }
    markChange(Change.UPDATE_WEIGHTS, row);
  }

  TestGraph createGraph() {
    long[] sourceIds = createColumn(row -> toId(sources.getInt(row)));
    long[] targetIds = createColumn(row -> toId(targets.getInt(row)));
    long[] forwardWeights = createColumn(row -> encodeCost(forwardCosts.getInt(row)));
    long[] reverseWeights = createColumn(row -> encodeCost(reverseCosts.getInt(row)));
    long[] edgeIds = createColumn(Network::toId);
    EdgeBatch edges =
        spec.directed()
            ? EdgeBatch.fromTwoWayRows(
                sourceIds, targetIds, forwardWeights, reverseWeights, edgeIds)
            : new EdgeBatch(sourceIds, targetIds, forwardWeights, edgeIds);
    TestGraph graph = new TestGraph(edges, spec.directed(), format);
    return format.float64() ? graph.withExactSums() : graph;
  }

  private long[] createColumn(IntToLongFunction valueOfRow) {
    return openRows.stream().mapToLong(valueOfRow).toArray();
  }

  private long encodeCost(int cost) {
    return cost == CLOSED
        ? EdgeBatch.NO_ARC
        : format.float64() ? Double.doubleToLongBits(cost / 7.0) : cost;
  }

  /** Returns the tables of the last edit. Without edits, all edges and vertices count as added. */
  Map<Change, String> formatChanges() {
    Map<Change, String> tables = new EnumMap<>(Change.class);
    changes.forEach(
        (change, indexes) ->
            tables.put(
                change, listLines(change, indexes).collect(Collectors.joining("\n", "", "\n"))));
    return tables;
  }

  private Stream<String> listLines(Change change, BitSet indexes) {
    IntFunction<String> length = row -> "," + getAttribute(toId(row));
    return switch (change) {
      case UPDATE_WEIGHTS ->
          listLines("edge_id," + getWeightHeader(), indexes, row -> "," + formatWeights(row));
      case REMOVE_EDGES -> listLines("edge_id", indexes, _ -> "");
      case ADD_EDGES ->
          listLines(
              getEdgeHeader() + "," + ATTRIBUTE,
              indexes,
              row -> formatEdge(row) + length.apply(row));
      case UPDATE_ATTRIBUTES -> listLines("edge_id," + ATTRIBUTE, indexes, length);
      case SET_VERTICES ->
          listLines(
              "vertex,longitude,latitude",
              indexes,
              vertex ->
                  ","
                      + BigDecimal.valueOf(longitudes[vertex], 7).toPlainString()
                      + ","
                      + BigDecimal.valueOf(latitudes[vertex], 7).toPlainString());
    };
  }

  private static Stream<String> listLines(
      String header, BitSet indexes, IntFunction<String> fieldsAfterId) {
    return Stream.concat(
        Stream.of(header),
        indexes.stream().mapToObj(index -> toId(index) + fieldsAfterId.apply(index)));
  }

  /** Returns the expected lines of {@code snapshot export}. */
  List<String> listEdgeLines() {
    return listLines(getEdgeHeader(), openRows, this::formatEdge).toList();
  }

  private String getEdgeHeader() {
    return "edge_id,source,target," + getWeightHeader();
  }

  private String getWeightHeader() {
    return spec.directed() ? "weight,reverse_weight" : "weight";
  }

  private String formatEdge(int row) {
    return ","
        + toId(sources.getInt(row))
        + ","
        + toId(targets.getInt(row))
        + ","
        + formatWeights(row);
  }

  private String formatWeights(int row) {
    String weight = format.format(encodeCost(forwardCosts.getInt(row)));
    int reverseCost = reverseCosts.getInt(row);
    return spec.directed()
        ? weight + "," + (reverseCost == CLOSED ? "" : format.format(encodeCost(reverseCost)))
        : weight;
  }

  BigDecimal getAttribute(long edgeId) {
    return BigDecimal.valueOf(lengths.getInt((int) edgeId * ID_INVERSE), 2);
  }

  /** Compares the haversines of the angles to all vertices that have coordinates. */
  SnappedPoints.Point snapPoint(double longitude, double latitude) {
    int nearestVertex = 0;
    double minHaversine = 1;
    for (int vertex = 0; vertex < longitudes.length; vertex++) {
      double vertexLatitude = latitudes[vertex] / 1e7;
      double haversine =
          computeHaversine(vertexLatitude - latitude)
              + Math.cos(Math.toRadians(latitude))
                  * Math.cos(Math.toRadians(vertexLatitude))
                  * computeHaversine(longitudes[vertex] / 1e7 - longitude);
      if (haversine < minHaversine) {
        minHaversine = haversine;
        nearestVertex = vertex;
      }
    }
    double meters = 2 * EARTH_RADIUS_METERS * Math.asin(Math.sqrt(minHaversine));
    return new SnappedPoints.Point(
        Long.toString(toId(nearestVertex)),
        BigDecimal.valueOf(meters).setScale(3, RoundingMode.HALF_UP).doubleValue());
  }

  private static double computeHaversine(double degrees) {
    return Math.pow(Math.sin(Math.toRadians(degrees) / 2), 2);
  }
}
