package io.deltaspan.engine.hierarchy.prune;

import static io.deltaspan.engine.hierarchy.prune.BoundGraph.addUp;
import static io.deltaspan.engine.hierarchy.prune.SeedLabels.getDistance;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The graph of the seeds of one cell and of its <em>halo</em>, the nearby seeds of other cells. An
 * edge (a, b) gives an arc for the walk from a seed to a, over the edge, and from b to a seed. An
 * arc (u, v) is then beaten by the walk from u to its seed, through this graph, and from a seed to
 * v. The node of an own seed is its local index; the other nodes follow.
 */
final class ClusterGraph {
  /** A halo has at most this many nodes for each one with a cut edge to the receiving cell. */
  private static final int HALO_GROWTH = 8;

  /** All halos that a cell sends have at most this many times its own arcs. */
  private static final int MAX_HALO_ARC_FACTOR = 2;

  private final CellEdges edges;
  private final SeedLabels labels;
  private final int ownCount;
  private final Long2IntOpenHashMap nodeOfAddress = new Long2IntOpenHashMap();
  private final LongArrayList foreignAddresses = new LongArrayList();
  private final int[] fromNodes;
  private final int[] toNodes;
  private final BoundGraph.Builder arcs;

  /** The ghosts must have their labels. */
  ClusterGraph(CellEdges edges, SeedLabels labels) {
    this.edges = edges;
    this.labels = labels;
    ownCount = edges.layout.firstHub();
    fromNodes = findNodes(labels.fromSeed());
    toNodes = edges.directed ? findNodes(labels.toSeed()) : fromNodes;
    arcs = new BoundGraph.Builder(edges.edgeCount);
    for (int edge = 0; edge < edges.edgeCount; edge++) {
      addOwnArc(edges.sources[edge], edges.targets[edge], edges.weights[edge]);
      if (!edges.directed) {
        addOwnArc(edges.targets[edge], edges.sources[edge], edges.weights[edge]);
      }
    }
  }

  private int[] findNodes(long[] vertexLabels) {
    int[] nodes = new int[vertexLabels.length];
    for (int vertex = 0; vertex < ownCount; vertex++) {
      nodes[vertex] = SeedLabels.getSeed(vertexLabels[vertex]);
    }
    for (int ghost = edges.layout.getFirstGhost(); ghost < nodes.length; ghost++) {
      int seed = SeedLabels.getSeed(vertexLabels[ghost]);
      nodes[ghost] = findNode(VertexAddress.pack(edges.getCellIndex(ghost), seed));
    }
    return nodes;
  }

  private int findNode(long address) {
    if (VertexAddress.getCellIndex(address) == edges.layout.cellIndex()) {
      return VertexAddress.getLocalIndex(address);
    }
    int node = nodeOfAddress.getOrDefault(address, getNodeCount());
    if (node == getNodeCount()) {
      nodeOfAddress.put(address, node);
      foreignAddresses.add(address);
    }
    return node;
  }

  private long getAddress(int node) {
    return node < ownCount ? edges.getAddress(node) : foreignAddresses.getLong(node - ownCount);
  }

  private int getNodeCount() {
    return ownCount + foreignAddresses.size();
  }

  private void addOwnArc(int tail, int head, float weight) {
    if (tail < ownCount && fromNodes[tail] != toNodes[head]) {
      float toHead = addUp(getDistance(labels.fromSeed()[tail]), Math.nextUp(weight));
      arcs.addArc(
          fromNodes[tail], toNodes[head], addUp(toHead, getDistance(labels.toSeed()[head])));
    }
  }

  /** Returns, by the index of each neighboring cell, this cell's part of that cell's halo. */
  Map<Integer, byte[]> encodeHalos() {
    Map<Integer, IntArrayList> endsByCell = new TreeMap<>();
    long cutEdgeCount = 0;
    for (int edge = 0; edge < edges.edgeCount; edge++) {
      if (edges.isCut(edge)) {
        cutEdgeCount++;
        endsByCell
            .computeIfAbsent(edges.getCellIndex(edges.getHigherEnd(edge)), _ -> new IntArrayList())
            .add(edges.getLowerEnd(edge));
      }
    }
    BoundGraph graph = arcs.buildGraph(getNodeCount()).mergeParallelArcs();
    double arcsPerCutEdge = (double) MAX_HALO_ARC_FACTOR * graph.getArcCount() / cutEdgeCount;
    Map<Integer, byte[]> halos = new TreeMap<>();
    endsByCell.forEach(
        (cell, ends) -> halos.put(cell, encodeHalo(graph, ends, arcsPerCutEdge * ends.size())));
    return halos;
  }

  /** Encodes the arcs of the nodes that a breadth-first search from {@code ends} finds first. */
  private byte[] encodeHalo(BoundGraph graph, IntArrayList ends, double maxArcCount) {
    BitSet queued = new BitSet();
    for (int index = 0; index < ends.size(); index++) {
      queued.set(fromNodes[ends.getInt(index)]);
      queued.set(toNodes[ends.getInt(index)]);
    }
    IntArrayList queue = IntArrayList.toList(queued.stream());
    int maxNodeCount = HALO_GROWTH * queue.size();
    ByteWriter output = new ByteWriter();
    int arcCount = 0;
    for (int index = 0; index < Math.min(queue.size(), maxNodeCount); index++) {
      int node = queue.getInt(index);
      arcCount += graph.getDegree(node);
      if (arcCount > maxArcCount) {
        break;
      }
      output.putVarLong(getAddress(node)).putVarLong(graph.getDegree(node));
      for (int arc = graph.starts()[node]; arc < graph.starts()[node + 1]; arc++) {
        int target = graph.targets()[arc];
        output.putVarLong(getAddress(target)).putInt(Float.floatToRawIntBits(graph.weights()[arc]));
        if (target < ownCount && !queued.get(target)) {
          queued.set(target);
          queue.add(target);
        }
      }
    }
    return output.toByteArray();
  }

  /**
   * Returns the positions of the edges that a walk beats. Each is tried from both of its ends,
   * because a search leaves an area of small weights late.
   */
  BitSet findBeatenEdges(List<byte[]> halos, PruningRound round, Runnable checkAborted) {
    for (byte[] halo : halos) {
      for (ByteReader input = new ByteReader(halo); input.hasRemaining(); ) {
        int source = findNode(input.getVarLong());
        for (int degree = input.getVarInt(); degree > 0; degree--) {
          arcs.addArc(source, findNode(input.getVarLong()), Float.intBitsToFloat(input.getInt()));
        }
      }
    }
    BitSet beaten = new BitSet();
    BoundGraph graph = arcs.buildGraph(getNodeCount()).mergeParallelArcs();
    searchWalks(graph, false, round, beaten, checkAborted);
    if (edges.directed) {
      graph = arcs.buildReverseGraph(getNodeCount()).mergeParallelArcs();
    }
    searchWalks(graph, true, round, beaten, checkAborted);
    return beaten;
  }

  /** Searches from the seed of each owned source or, if {@code backward}, of each owned target. */
  private void searchWalks(
      BoundGraph graph,
      boolean backward,
      PruningRound round,
      BitSet beaten,
      Runnable checkAborted) {
    // In candidates, an arc leads from a seed to an edge's index, and its weight is the slack that
    // a path must beat.
    BoundGraph.Builder builder = new BoundGraph.Builder(0);
    for (int edge = 0; edge < edges.edgeCount; edge++) {
      int source = edges.sources[edge];
      int target = edges.targets[edge];
      if ((backward ? target : source) < ownCount
          && (!round.onlyCutEdges() || edges.isCut(edge))
          && !beaten.get(edge)) {
        float slack =
            SeedLabels.computeSlack(
                edges.weights[edge], labels.toSeed()[source], labels.fromSeed()[target]);
        if (slack > 0) {
          builder.addArc(backward ? fromNodes[target] : toNodes[source], edge, slack);
        }
      }
    }
    BoundGraph candidates = builder.buildGraph(ownCount);
    int[] farEnds = backward ? edges.sources : edges.targets;
    int[] farNodes = backward ? toNodes : fromNodes;
    BoundSearch search = new BoundSearch(graph);
    for (int seed = 0; seed < ownCount; seed++) {
      if (candidates.getDegree(seed) > 0) {
        checkAborted.run();
        search.addSource(seed);
        testCandidates(search, graph, candidates, seed, farEnds, farNodes, round, beaten);
        search.clearSearch();
      }
    }
  }

  /** Continues {@code search} only while it can still beat a candidate of {@code seed}. */
  private static void testCandidates(
      BoundSearch search,
      BoundGraph graph,
      BoundGraph candidates,
      int seed,
      int[] farEnds,
      int[] farNodes,
      PruningRound round,
      BitSet beaten) {
    int start = candidates.starts()[seed];
    int end = candidates.starts()[seed + 1];
    float radius = 0;
    for (int candidate = start; candidate < end; candidate++) {
      radius = Math.max(radius, candidates.weights()[candidate]);
    }
    float settledDistance = 0;
    int remainingScanCount = round.maxScanCount();
    for (int candidate = start; candidate < end; candidate++) {
      int edge = candidates.targets()[candidate];
      int goal = farNodes[farEnds[edge]];
      float slack = candidates.weights()[candidate];
      while (search.distances[goal] >= slack && settledDistance < slack && remainingScanCount > 0) {
        int node = search.settleNode(radius);
        if (node == BoundSearch.NONE) {
          remainingScanCount = 0;
        } else {
          settledDistance = search.distances[node];
          remainingScanCount -= graph.getDegree(node);
        }
      }
      if (search.distances[goal] < slack) {
        beaten.set(edge);
      }
    }
  }
}
