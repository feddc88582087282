package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.hierarchy.build.ContractedCell;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexSections;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.Optional;

/**
 * What remains of a cell after contraction. Its vertices keep their order and are renumbered with
 * <em>core indexes</em>. Boundary vertices come first and always remain, so their core indexes
 * equal their local indexes and ghost addresses stay valid.
 *
 * @param weights {@code wordCount} words per edge, as in {@link DistanceLayout}
 */
public record CoreCell(
    CellLayout layout, int[] sources, int[] targets, long[] weights, int wordCount) {
  static final String GRAPH = "graph";

  /** Returns a snapshot's cell, of which nothing is contracted yet. */
  public static CoreCell fromCell(CellArcs cell, DistanceLayout arithmetic) {
    return new CoreCell(
        cell.layout(),
        cell.sources(),
        cell.targets(),
        arithmetic.convertWeights(cell.weights()),
        arithmetic.getWordCount());
  }

  public static CoreCell extract(CellLayout layout, ContractedCell contracted) {
    int[] coreIndexes = new int[layout.getLocalCount()];
    for (int vertex : contracted.order()) {
      coreIndexes[vertex] = -1;
    }
    int coreCount = 0;
    for (int vertex = 0; vertex < coreIndexes.length; vertex++) {
      if (coreIndexes[vertex] == 0) {
        coreIndexes[vertex] = coreCount++;
      }
    }
    int contractedCount = contracted.order().length;
    return new CoreCell(
        new CellLayout(
            layout.cellIndex(),
            layout.boundaryCount(),
            layout.firstHub() - contractedCount,
            layout.ownedCount() - contractedCount,
            layout.hubIndexes(),
            layout.ghostAddresses()),
        RadixSort.permute(coreIndexes, contracted.coreSources()),
        RadixSort.permute(coreIndexes, contracted.coreTargets()),
        contracted.coreWeights(),
        contracted.wordCount());
  }

  /** Copies the weight of {@code edge} to that of {@code targetEdge} in {@code target}. */
  public void copyWeight(int edge, long[] target, int targetEdge) {
    if (wordCount == 1) {
      target[targetEdge] = weights[edge];
    } else {
      System.arraycopy(weights, edge * wordCount, target, targetEdge * wordCount, wordCount);
    }
  }

  /** Returns this core, with every arc turned around if {@code reverses}. */
  public CoreCell orientArcs(boolean reverses) {
    return reverses
        ? new CoreCell(layout, /* sources= */ targets, /* targets= */ sources, weights, wordCount)
        : this;
  }

  public SearchGraph buildGraph(boolean directed) {
    return SearchGraph.build(layout, directed, sources, targets, weights, wordCount);
  }

  public void write(ByteWriter output) {
    layout.write(output);
    IndexSections.writeWeights(
        output.putPackedInts(sources).putPackedInts(targets), weights, wordCount);
  }

  public static CoreCell read(ByteReader input, int wordCount) {
    return new CoreCell(
        CellLayout.read(input),
        input.getPackedInts(),
        input.getPackedInts(),
        IndexSections.readWeights(input, wordCount),
        wordCount);
  }

  /** Begins a part with the section that {@link #readGraph(IndexSections, boolean)} reads. */
  public Part.Writer writeGraph(boolean directed) {
    Part.Writer part = IndexSections.createWriter(wordCount);
    write(part.openSection(GRAPH).putByte(directed ? 1 : 0));
    return part;
  }

  /** Reads only the section of a part that {@link #writeGraph} wrote. */
  public static CoreCell readCore(PartSource indexParts, int partIndex, int wordCount) {
    return findCore(indexParts, partIndex, wordCount).orElseThrow();
  }

  static Optional<CoreCell> findCore(PartSource indexParts, int partIndex, int wordCount) {
    return Part.readSection(indexParts, partIndex, GRAPH)
        .map(graph -> readCore(graph, wordCount).orientArcs(indexParts.isReversed()));
  }

  /** A cell's part from an early release has none. */
  static boolean hasGraph(IndexSections sections) {
    return sections.part().hasSection(GRAPH);
  }

  public static CoreCell readCore(IndexSections sections) {
    return readCore(sections.part().openSection(GRAPH), sections.wordCount());
  }

  private static CoreCell readCore(ByteReader section, int wordCount) {
    var _ = section.getByte();
    return read(section, wordCount);
  }

  static SearchGraph readGraph(IndexSections sections, boolean reverses) {
    return readGraph(sections.part().openSection(GRAPH), sections.wordCount(), reverses);
  }

  static SearchGraph readGraph(ByteReader input, int wordCount, boolean reverses) {
    boolean directed = input.getByte() != 0;
    return read(input, wordCount).orientArcs(reverses).buildGraph(directed);
  }
}
