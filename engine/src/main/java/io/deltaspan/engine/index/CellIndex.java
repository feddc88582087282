package io.deltaspan.engine.index;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.engine.PartSource;
import io.deltaspan.engine.index.contraction.CellContractor;
import io.deltaspan.engine.index.contraction.ContractedCell;
import io.deltaspan.engine.index.contraction.ContractionOptions;
import io.deltaspan.graph.Cell;

/**
 * The result of contracting a cell or a group of cells: what remains, and the sweep of the rest.
 */
record CellIndex(CoreCell core, SweepProgram program) {
  private static final int FORMAT_VERSION = 1;

  private static final PartSource.Decoder<SweepProgram> PROGRAM =
      new PartSource.Decoder<>(
          content ->
              SweepProgram.read(FormatVersion.openPart(content, "cell index", FORMAT_VERSION)),
          SweepProgram::getMemoryBytes);

  static CellIndex build(
      Cell cell, boolean directed, ContractionOptions options, Runnable checkAborted) {
    ContractedCell contracted = CellContractor.contractCell(cell, directed, options, checkAborted);
    return new CellIndex(
        CoreCell.extract(cell.layout(), contracted),
        SweepCompiler.compileProgram(cell.layout(), directed, contracted));
  }

  /** Returns a cell's part. It omits the core, which the part of the cell's group replaces. */
  byte[] encodeProgram() {
    ByteWriter output = new ByteWriter().putByte(FORMAT_VERSION);
    program.write(output);
    return output.toByteArray();
  }

  /** Returns the sweep of a cell, from the node's cache when it is there. */
  static SweepProgram loadProgram(PartSource indexParts, int cellIndex) {
    return indexParts.getDecoded(cellIndex, PROGRAM);
  }
}
