package io.deltaspan.engine.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.engine.PartSource;
import io.deltaspan.engine.sssp.SearchGraph;

/** One decoded part of an index: a cell's share of the core graph, and its sweep. */
record CellIndex(SearchGraph core, SweepProgram program) {
  private static final int FORMAT_VERSION = 1;

  private static final PartSource.Decoder<CellIndex> DECODER =
      new PartSource.Decoder<>(CellIndex::decode, CellIndex::getMemoryBytes);

  /** Returns the index of a cell, from the node's cache when it is there. */
  static CellIndex load(PartSource indexParts, int cellIndex) {
    return indexParts.getDecoded(cellIndex, DECODER);
  }

  int getCellIndex() {
    return core.getLayout().cellIndex();
  }

  long getMemoryBytes() {
    return core.getMemoryBytes() + program.getMemoryBytes();
  }

  static byte[] encode(CoreCell core, SweepProgram program) {
    ByteWriter output = new ByteWriter().putByte(FORMAT_VERSION);
    output.putByte(program.isDirected() ? 1 : 0);
    core.write(output);
    program.write(output);
    return output.toByteArray();
  }

  private static CellIndex decode(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "cell index", FORMAT_VERSION);
    boolean directed = input.getByte() != 0;
    return new CellIndex(
        CoreCell.read(input).buildGraph(directed), SweepProgram.read(input, directed));
  }
}
