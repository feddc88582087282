package io.deltaspan.engine.mst;

import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.single.CellTable;
import io.deltaspan.engine.graph.GhostValues;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.WordScale;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The nearest terminal of every vertex, from one Δ-stepping search that starts at all of them.
 *
 * <p>Each distance has one more word, with the number of edges and then the terminal's index. So
 * the search itself breaks ties by fewer edges and then by the earlier terminal, and no arc has the
 * length 0: the parents form trees even across zero weights.
 */
final class TerminalRegions {
  /** Holds the index of any of {@link TerminalForest#MAX_TERMINAL_COUNT} terminals. */
  private static final int TERMINAL_BITS = 17;

  private static final long ONE_EDGE = 1L << TERMINAL_BITS;

  /** Without the last word, that of the snapshot's exact sums. */
  final DistanceLayout arithmetic;

  /** By cell slot and local index, ghosts included. */
  final long[][] distances;

  final WorkCounters counters;

  private final DistanceLayout weightArithmetic;

  /**
   * Collective: searches the undirected graph of {@code cells}, with each edge's smaller weight.
   */
  TerminalRegions(
      Worker worker,
      AssignedSnapshot snapshot,
      StoredCell[] cells,
      UnsortedEdges rows,
      long[] terminalAddresses) {
    Exchange exchange = worker.getExchange();
    weightArithmetic = selectArithmetic(exchange, snapshot.layout().weightFormat(), cells, rows);
    WeightFormat format =
        new WeightFormat(
            true,
            0,
            new WordScale(
                weightArithmetic.getWordCount() + 1,
                weightArithmetic.getUnitExponent() - DistanceLayout.WORD_BITS));
    arithmetic = format.toDistanceLayout();
    List<SearchGraph> graphs = new ArrayList<>();
    for (StoredCell cell : cells) {
      exchange.checkAborted();
      graphs.add(buildGraph(cell, rows));
    }
    CellTable table =
        new CellTable(
            exchange, snapshot.rankOfCell(), graphs, format, 1, SearchOptions.withInitialDelta(0));
    for (int terminal = 0; terminal < terminalAddresses.length; terminal++) {
      int cell = VertexAddress.getCellIndex(terminalAddresses[terminal]);
      if (snapshot.rankOfCell()[cell] == exchange.getRank()) {
        long[] distance = new long[arithmetic.getWordCount()];
        distance[distance.length - 1] = terminal;
        table.addSeed(0, cell, VertexAddress.getLocalIndex(terminalAddresses[terminal]), distance);
      }
    }
    counters =
        table.runSearch(
            share -> worker.reportProgress("finding the nearest terminals", 0.1 + 0.7 * share));
    distances =
        Arrays.stream(cells)
            .map(cell -> table.takeDistances(cell.getLayout().cellIndex(), 0))
            .toArray(long[][]::new);
    fetchGhostDistances(
        exchange, snapshot.rankOfCell(), Arrays.stream(cells).map(StoredCell::getLayout).toList());
  }

  /** Collective: doubles are added exactly, also those that a search rounds at every addition. */
  private static DistanceLayout selectArithmetic(
      Exchange exchange, WeightFormat format, StoredCell[] cells, UnsortedEdges rows) {
    if (!format.float64() || format.exactSums() != null) {
      return format.toDistanceLayout();
    }
    WeightSpan span = new WeightSpan();
    for (StoredCell cell : cells) {
      rows.unpackCell(cell);
      Arrays.stream(rows.weights, 0, rows.count).forEach(span::addWeight);
    }
    return WeightFormat.ofExactSums(
            new WeightSpan(exchange.allReduce(span.counts(), Exchange.Reducer.SUM)))
        .toDistanceLayout();
  }

  private SearchGraph buildGraph(StoredCell cell, UnsortedEdges rows) {
    rows.unpackCell(cell);
    int edgeCount = rows.count;
    int[] sources = Arrays.copyOf(rows.sources, edgeCount);
    long[] lengths = new long[Math.multiplyExact(edgeCount, arithmetic.getWordCount())];
    long[] length = new long[arithmetic.getWordCount()];
    for (int edge = 0; edge < edgeCount; edge++) {
      convertWeight(rows.weights[edge], length);
      arithmetic.copyDistance(length, 0, lengths, edge);
    }
    return SearchGraph.build(
        cell.getLayout(), false, sources, rows.targets, lengths, length.length);
  }

  /** Stores the distance that an edge of {@code weight} adds. */
  void convertWeight(long weight, long[] length) {
    weightArithmetic.convertWeight(weight, length, 0);
    length[length.length - 1] = ONE_EDGE;
  }

  private void fetchGhostDistances(Exchange exchange, int[] rankOfCell, List<CellLayout> layouts) {
    int wordCount = arithmetic.getWordCount();
    for (int word = 0; word < wordCount; word++) {
      Map<Integer, long[]> valuesByCell = new HashMap<>();
      for (int slot = 0; slot < distances.length; slot++) {
        // Only boundary vertices are asked for.
        long[] values = new long[layouts.get(slot).getLocalCount()];
        for (int vertex = 0; vertex < layouts.get(slot).boundaryCount(); vertex++) {
          values[vertex] = distances[slot][vertex * wordCount + word];
        }
        valuesByCell.put(layouts.get(slot).cellIndex(), values);
      }
      GhostValues.fetchGhostValues(exchange, rankOfCell, layouts, valuesByCell);
      for (int slot = 0; slot < distances.length; slot++) {
        CellLayout layout = layouts.get(slot);
        long[] values = Objects.requireNonNull(valuesByCell.get(layout.cellIndex()));
        for (int ghost = layout.getFirstGhost(); ghost < values.length; ghost++) {
          distances[slot][ghost * wordCount + word] = values[ghost];
        }
      }
    }
  }

  boolean isReached(int slot, int vertex) {
    return distances[slot][vertex * arithmetic.getWordCount()] != UNREACHABLE;
  }

  /** A saturated distance has lost its terminal. */
  boolean overflows(int slot, int vertex) {
    return distances[slot][vertex * arithmetic.getWordCount()] == OVERFLOW;
  }

  /** Returns the index of the nearest terminal of a reached vertex. */
  int getTerminal(int slot, int vertex) {
    return (int) (distances[slot][(vertex + 1) * arithmetic.getWordCount() - 1] & (ONE_EDGE - 1));
  }

  /** Returns the exact number that the leading words of {@code distance} stand for. */
  BigDecimal toExactDecimal(long[] distance, WeightFormat format) {
    BigInteger units = BigInteger.ZERO;
    for (int word = 0; word < weightArithmetic.getWordCount(); word++) {
      units = units.shiftLeft(DistanceLayout.WORD_BITS).add(BigInteger.valueOf(distance[word]));
    }
    int exponent = weightArithmetic.getUnitExponent();
    return new BigDecimal(units, format.decimalCount())
        .multiply(new BigDecimal(exponent < 0 ? "0.5" : "2").pow(Math.abs(exponent)));
  }
}
