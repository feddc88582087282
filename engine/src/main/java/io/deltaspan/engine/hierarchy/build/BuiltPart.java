package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.common.ByteReader;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.hierarchy.BoundaryAddresses;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexSections;

/**
 * What the next level needs of the part of a cell or group, which stores it beside its sweep.
 *
 * @param core the graph that remains
 * @param boundary see {@link BoundaryAddresses}
 */
public record BuiltPart(CoreCell core, long[] boundary) {
  public static final String SIZE_SECTION = "size";

  /** Begins a part with the sections that {@link #readPart} reads. */
  public Part.Writer beginPart(boolean directed) {
    Part.Writer part = core.writeGraph(directed);
    BoundaryAddresses.writeSection(part, boundary);
    return part;
  }

  /** Reads only the header of a part and the sections that it needs. */
  public static BuiltPart readPart(PartSource index, int partIndex, int wordCount) {
    ByteReader boundary = Part.readSection(index, partIndex, IndexSections.BOUNDARY).orElseThrow();
    return new BuiltPart(
        CoreCell.readCore(index, partIndex, wordCount), BoundaryAddresses.readSection(boundary));
  }

  /** Decodes the whole of a part that {@link #beginPart} has begun. */
  public static BuiltPart decode(byte[] content) {
    IndexSections sections = IndexSections.open(content, "core");
    return new BuiltPart(
        CoreCell.readCore(sections),
        BoundaryAddresses.readSection(sections.part().openSection(IndexSections.BOUNDARY)));
  }

  public static PartSize readSize(PartSource index, int partIndex) {
    return PartSize.read(Part.readSection(index, partIndex, SIZE_SECTION).orElseThrow());
  }

  PartSize measureSize(int partIndex, long inputArcCount, boolean directed) {
    SearchGraph graph = core.buildGraph(directed);
    return new PartSize(
        partIndex,
        inputArcCount,
        core.layout().ownedCount(),
        graph.getArcCount(),
        graph.getMemoryBytes());
  }

  /** Returns the {@link PartSize#arcCount}. */
  long countArcs(boolean directed) {
    int firstGhost = core.layout().getFirstGhost();
    return PartBuilder.countOwnEnds(core.sources(), firstGhost)
        + (directed ? 0 : PartBuilder.countOwnEnds(core.targets(), firstGhost));
  }
}
