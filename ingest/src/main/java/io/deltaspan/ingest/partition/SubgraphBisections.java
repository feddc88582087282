package io.deltaspan.ingest.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;

/**
 * Disjoint subgraphs of a distributed graph, each to be bisected by one worker, or by several of
 * which the best counts.
 *
 * @param members this worker's vertices, ascending, by the key of their subgraph
 * @param sides the side of each vertex, which {@link #bisectSubgraphs} overwrites
 * @param biases gives the solver's {@link LocalGraph#biases}
 */
record SubgraphBisections(
    DistributedGraph graph,
    int[] loads,
    Long2ObjectMap<IntArrayList> members,
    byte[] sides,
    IntToLongFunction biases) {
  static final long NO_SUBGRAPH = -1;

  /** The new sides of a subgraph's vertices. Of several solutions, the lowest {@code cost} wins. */
  record Solution(byte[] sides, long cost) {}

  @FunctionalInterface
  interface Solver {
    Solution bisectSubgraph(long subgraphKey, LocalGraph subgraph, byte[] sides);
  }

  /** The encoded vertices that one worker has of one subgraph. */
  private record Share(int rank, int vertexCount, int arcCount, byte[] content) {}

  private record Reply(long subgraphKey, int rank, long cost, byte[] sides) {}

  /** The order of the solution that a subgraph has now. */
  private record Score(long cost, int solverRank) {
    boolean isBetterThan(Score other) {
      return cost < other.cost || (cost == other.cost && solverRank < other.solverRank);
    }
  }

  /** Groups the vertices up to {@code vertexCount} whose key is not {@link #NO_SUBGRAPH}. */
  static Long2ObjectMap<IntArrayList> groupMembers(int vertexCount, IntToLongFunction keyOfVertex) {
    Long2ObjectMap<IntArrayList> members = new Long2ObjectOpenHashMap<>();
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      long key = keyOfVertex.applyAsLong(vertex);
      if (key != NO_SUBGRAPH) {
        members.computeIfAbsent(key, _ -> new IntArrayList()).add(vertex);
      }
    }
    return members;
  }

  /** Collective: gathers and solves each subgraph on its distinct ranks, in two supersteps. */
  void bisectSubgraphs(Exchange exchange, LongFunction<int[]> ranksOfKey, Solver solver) {
    NavigableMap<Long, List<Share>> received = new TreeMap<>();
    exchange.exchangeRecords(
        outbox ->
            members.forEach(
                (key, vertices) ->
                    sendShare(outbox, ranksOfKey.apply(key), key, vertices.toIntArray())),
        (rank, records) -> {
          while (records.hasRemaining()) {
            received
                .computeIfAbsent(records.getVarLong(), _ -> new ArrayList<>())
                .add(
                    new Share(
                        rank, records.getVarInt(), records.getVarInt(), records.getByteArray()));
          }
        });
    List<Reply> replies = new ArrayList<>();
    while (!received.isEmpty()) {
      exchange.checkAborted();
      Map.Entry<Long, List<Share>> entry = received.pollFirstEntry();
      replies.addAll(solveShares(entry.getKey(), entry.getValue(), solver));
    }
    Map<Long, Score> scores = new HashMap<>();
    exchange.exchangeRecords(
        outbox ->
            replies.forEach(
                reply ->
                    outbox
                        .beginRecord(reply.rank())
                        .putVarLong(reply.subgraphKey())
                        .putVarLong(reply.cost())
                        .putPackedColumn(
                            reply.sides().length, position -> reply.sides()[position])),
        (rank, records) -> {
          while (records.hasRemaining()) {
            long key = records.getVarLong();
            Score score = new Score(records.getVarLong(), rank);
            int[] solved = records.getPackedInts();
            Score best = scores.get(key);
            if (best == null || score.isBetterThan(best)) {
              scores.put(key, score);
              setSides(members.get(key), solved);
            }
          }
        });
  }

  private void setSides(IntArrayList vertices, int[] solved) {
    for (int position = 0; position < solved.length; position++) {
      sides[vertices.getInt(position)] = (byte) solved[position];
    }
  }

  /** Sends the counts, the vertices' indexes as differences, and each vertex with its arcs. */
  private void sendShare(Exchange.Outbox outbox, int[] ranks, long subgraphKey, int[] vertices) {
    ByteWriter output = new ByteWriter();
    int arcCount = 0;
    for (int position = 0; position < vertices.length; position++) {
      output.putVarLong(vertices[position] - (position == 0 ? 0L : vertices[position - 1]));
      arcCount += graph.getDegree(vertices[position]);
    }
    graph.visitVertices(vertices, vertex -> writeVertex(output, vertex));
    for (int rank : ranks) {
      outbox
          .beginRecord(rank)
          .putVarLong(subgraphKey)
          .putVarLong(vertices.length)
          .putVarLong(arcCount)
          .putVarLong(output.getSize())
          .putBytes(output.getArray(), 0, output.getSize());
    }
  }

  private void writeVertex(ByteWriter output, int vertex) {
    long bias = biases.applyAsLong(vertex);
    output.putVarLong((long) loads[vertex] << 1 | sides[vertex]);
    output.putVarLong(bias << 1 ^ bias >> 63).putVarLong(graph.getDegree(vertex));
    for (int arc = graph.offsets()[vertex]; arc < graph.offsets()[vertex + 1]; arc++) {
      long packed = graph.arcs().getArc(arc);
      int weight = graph.arcs().getWeight(packed);
      // The usual weight of 1 takes one bit.
      output.putVarLong(graph.arcs().getTarget(packed) << 1 | (weight == 1 ? 0 : 1));
      if (weight > 1) {
        output.putVarLong(weight);
      }
    }
  }

  private List<Reply> solveShares(long subgraphKey, List<Share> shares, Solver solver) {
    shares.sort(Comparator.comparingInt(Share::rank));
    byte[] oldSides = new byte[shares.stream().mapToInt(Share::vertexCount).sum()];
    Solution solution =
        solver.bisectSubgraph(subgraphKey, decodeSubgraph(shares, oldSides), oldSides);
    List<Reply> replies = new ArrayList<>();
    int start = 0;
    for (Share share : shares) {
      int end = start + share.vertexCount();
      replies.add(
          new Reply(
              subgraphKey,
              share.rank(),
              solution.cost(),
              Arrays.copyOfRange(solution.sides(), start, end)));
      start = end;
    }
    return replies;
  }

  /** Returns the subgraph without the arcs that leave it, and fills {@code oldSides}. */
  private LocalGraph decodeSubgraph(List<Share> shares, byte[] oldSides) {
    int arcLimit = shares.stream().mapToInt(Share::arcCount).sum();
    int vertexCount = oldSides.length;
    LocalGraph subgraph =
        new LocalGraph(
            new int[vertexCount + 1],
            new int[arcLimit],
            new int[arcLimit],
            new long[vertexCount],
            new long[vertexCount]);
    HandleMap vertexOfHandle =
        new HandleMap(2 * vertexCount, graph.handles().getHandleField().max());
    List<ByteReader> inputs =
        shares.stream().map(share -> new ByteReader(share.content())).toList();
    for (int position = 0, vertex = 0; position < shares.size(); position++) {
      vertexOfHandle.putKeys(readHandles(shares.get(position), inputs.get(position)), vertex);
      vertex += shares.get(position).vertexCount();
    }
    int vertex = 0;
    for (ByteReader input : inputs) {
      while (input.hasRemaining()) {
        readVertex(input, vertex++, vertexOfHandle, subgraph, oldSides);
      }
    }
    return subgraph;
  }

  private long[] readHandles(Share share, ByteReader input) {
    long[] handles = new long[share.vertexCount()];
    for (int position = 0, index = 0; position < handles.length; position++) {
      index += input.getVarInt();
      handles[position] = graph.handles().codec().pack(share.rank(), index);
    }
    return handles;
  }

  private static void readVertex(
      ByteReader input,
      int vertex,
      HandleMap vertexOfHandle,
      LocalGraph subgraph,
      byte[] oldSides) {
    long loadAndSide = input.getVarLong();
    long zigzagBias = input.getVarLong();
    oldSides[vertex] = (byte) (loadAndSide & 1);
    subgraph.loads()[vertex] = loadAndSide >>> 1;
    subgraph.biases()[vertex] = zigzagBias >>> 1 ^ -(zigzagBias & 1);
    int arcCount = subgraph.offsets()[vertex];
    for (int degree = input.getVarInt(); degree > 0; degree--) {
      long flaggedTarget = input.getVarLong();
      int weight = (flaggedTarget & 1) == 0 ? 1 : input.getVarInt();
      int target = vertexOfHandle.findValue(flaggedTarget >>> 1);
      if (target != HandleMap.ABSENT) {
        subgraph.targets()[arcCount] = target;
        subgraph.weights()[arcCount++] = weight;
      }
    }
    subgraph.offsets()[vertex + 1] = arcCount;
  }
}
