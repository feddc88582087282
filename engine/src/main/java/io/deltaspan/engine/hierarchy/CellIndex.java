package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.engine.hierarchy.build.CellContractor;
import io.deltaspan.engine.hierarchy.build.ContractedCell;
import io.deltaspan.engine.hierarchy.build.ContractionOptions;
import io.deltaspan.engine.hierarchy.build.SweepCompiler;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.Cell;

/**
 * The result of contracting a cell or a group of cells: what remains, and the sweep of the rest.
 */
public record CellIndex(CoreCell core, SweepProgram program) {
  private static final int FORMAT_VERSION = 1;

  /** A cell's decoded part; {@code cellCount} locates the {@link IndexSummary}. */
  public record Part(int cellCount, SweepProgram program) {}

  public static final PartSource.Decoder<Part> DECODER =
      new PartSource.Decoder<>(CellIndex::decodePart, part -> part.program().getMemoryBytes());

  public static CellIndex build(
      Cell cell, boolean directed, ContractionOptions options, Runnable checkAborted) {
    ContractedCell contracted = CellContractor.contractCell(cell, directed, options, checkAborted);
    return new CellIndex(
        CoreCell.extract(cell.layout(), contracted),
        SweepCompiler.compileProgram(cell.layout(), directed, contracted));
  }

  /** Returns a cell's part. It omits the core, which the part of the cell's group replaces. */
  public byte[] encodePart(int cellCount) {
    ByteWriter output = new ByteWriter().putByte(FORMAT_VERSION).putInt(cellCount);
    program.write(output);
    return output.toByteArray();
  }

  private static Part decodePart(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "cell index", FORMAT_VERSION);
    return new Part(input.getInt(), SweepProgram.read(input));
  }

  /** Returns the part of a cell, from the node's cache when it is there. */
  public static Part loadPart(PartSource indexParts, int cellIndex) {
    return indexParts.getDecoded(cellIndex, DECODER);
  }
}
