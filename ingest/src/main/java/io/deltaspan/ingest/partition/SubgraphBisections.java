package io.deltaspan.ingest.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.LongToIntFunction;

/**
 * Disjoint subgraphs of a distributed graph, each to be bisected by one worker.
 *
 * @param subgraphKeys the key of each vertex's subgraph, or {@link #NO_SUBGRAPH}
 * @param sides the side of each vertex, which {@link #bisectSubgraphs} overwrites
 * @param biases gives the solver's {@link LocalGraph#biases}
 */
record SubgraphBisections(
    DistributedGraph graph,
    int[] loads,
    long[] subgraphKeys,
    byte[] sides,
    IntToLongFunction biases) {
  static final long NO_SUBGRAPH = -1;

  /** Returns the new sides of the vertices of one subgraph. */
  @FunctionalInterface
  interface Solver {
    byte[] bisectSubgraph(long subgraphKey, LocalGraph subgraph, byte[] sides);
  }

  /** The encoded vertices that one worker has of one subgraph. */
  private record Share(int rank, int vertexCount, int arcCount, byte[] content) {}

  private record Solution(long subgraphKey, int rank, byte[] sides) {}

  /** Collective: gathers and solves each subgraph on its rank, in two supersteps. */
  void bisectSubgraphs(Exchange exchange, LongToIntFunction rankOfKey, Solver solver) {
    Long2ObjectOpenHashMap<IntArrayList> members = new Long2ObjectOpenHashMap<>();
    for (int vertex = 0; vertex < subgraphKeys.length; vertex++) {
      if (subgraphKeys[vertex] != NO_SUBGRAPH) {
        members.computeIfAbsent(subgraphKeys[vertex], _ -> new IntArrayList()).add(vertex);
      }
    }
    NavigableMap<Long, List<Share>> received = new TreeMap<>();
    exchange.exchangeRecords(
        outbox ->
            members.forEach(
                (subgraphKey, vertices) ->
                    writeShare(
                        outbox
                            .beginRecord(rankOfKey.applyAsInt(subgraphKey))
                            .putVarLong(subgraphKey),
                        vertices.toIntArray())),
        (rank, records) -> {
          while (records.hasRemaining()) {
            received
                .computeIfAbsent(records.getVarLong(), _ -> new ArrayList<>())
                .add(
                    new Share(
                        rank, records.getVarInt(), records.getVarInt(), records.getByteArray()));
          }
        });
    List<Solution> solutions = new ArrayList<>();
    while (!received.isEmpty()) {
      exchange.checkAborted();
      Map.Entry<Long, List<Share>> entry = received.pollFirstEntry();
      solutions.addAll(solveShares(exchange, entry.getKey(), entry.getValue(), solver));
    }
    exchange.exchangeRecords(
        outbox -> {
          for (Solution solution : solutions) {
            byte[] solved = solution.sides();
            outbox
                .beginRecord(solution.rank())
                .putVarLong(solution.subgraphKey())
                .putPackedColumn(solved.length, position -> solved[position]);
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            IntArrayList vertices = members.get(records.getVarLong());
            int[] solved = records.getPackedInts();
            for (int position = 0; position < solved.length; position++) {
              sides[vertices.getInt(position)] = (byte) solved[position];
            }
          }
        });
  }

  /** Writes the counts, the vertices' indexes as differences, and each vertex with its arcs. */
  private void writeShare(ByteWriter record, int[] vertices) {
    ByteWriter output = new ByteWriter();
    for (int position = 0; position < vertices.length; position++) {
      output.putVarLong(vertices[position] - (position == 0 ? 0L : vertices[position - 1]));
    }
    graph.visitVertices(
        vertices,
        vertex -> {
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
        });
    int arcCount = Arrays.stream(vertices).map(graph::getDegree).sum();
    record.putVarLong(vertices.length).putVarLong(arcCount).putVarLong(output.getSize());
    record.putBytes(output.getArray(), 0, output.getSize());
  }

  private static List<Solution> solveShares(
      Exchange exchange, long subgraphKey, List<Share> shares, Solver solver) {
    shares.sort(Comparator.comparingInt(Share::rank));
    byte[] sides = new byte[shares.stream().mapToInt(Share::vertexCount).sum()];
    LocalGraph subgraph =
        decodeSubgraph(HandleCodec.forOwnerCount(exchange.getWorkerCount()), shares, sides);
    byte[] solved = solver.bisectSubgraph(subgraphKey, subgraph, sides);
    List<Solution> solutions = new ArrayList<>();
    int start = 0;
    for (Share share : shares) {
      int end = start + share.vertexCount();
      solutions.add(
          new Solution(subgraphKey, share.rank(), Arrays.copyOfRange(solved, start, end)));
      start = end;
    }
    return solutions;
  }

  /** Returns the subgraph without the arcs that leave it, and fills {@code sides}. */
  private static LocalGraph decodeSubgraph(HandleCodec codec, List<Share> shares, byte[] sides) {
    int arcLimit = shares.stream().mapToInt(Share::arcCount).sum();
    LocalGraph subgraph =
        new LocalGraph(
            new int[sides.length + 1],
            new int[arcLimit],
            new int[arcLimit],
            new long[sides.length],
            new long[sides.length]);
    Long2IntOpenHashMap vertexOfHandle = new Long2IntOpenHashMap(sides.length, 0.5f);
    List<ByteReader> inputs =
        shares.stream().map(share -> new ByteReader(share.content())).toList();
    for (int position = 0; position < shares.size(); position++) {
      Share share = shares.get(position);
      for (int count = 0, index = 0; count < share.vertexCount(); count++) {
        index += inputs.get(position).getVarInt();
        vertexOfHandle.put(codec.pack(share.rank(), index), vertexOfHandle.size());
      }
    }
    int vertex = 0;
    int arcCount = 0;
    for (ByteReader input : inputs) {
      while (input.hasRemaining()) {
        long loadAndSide = input.getVarLong();
        long zigzagBias = input.getVarLong();
        sides[vertex] = (byte) (loadAndSide & 1);
        subgraph.loads()[vertex] = loadAndSide >>> 1;
        subgraph.biases()[vertex] = zigzagBias >>> 1 ^ -(zigzagBias & 1);
        for (int degree = input.getVarInt(); degree > 0; degree--) {
          long flaggedTarget = input.getVarLong();
          int weight = (flaggedTarget & 1) == 0 ? 1 : input.getVarInt();
          int target = vertexOfHandle.getOrDefault(flaggedTarget >>> 1, -1);
          if (target >= 0) {
            subgraph.targets()[arcCount] = target;
            subgraph.weights()[arcCount++] = weight;
          }
        }
        subgraph.offsets()[++vertex] = arcCount;
      }
    }
    return subgraph;
  }
}
