package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.engine.hierarchy.build.EntryCompiler;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexSections;
import io.deltaspan.format.index.SweepProgram;

/** The sweep in a cell's part of an index. */
public final class CellIndex {
  private static final String FORMAT_NAME = "cell index";
  private static final String CELL_COUNT = "cell_count";
  private static final String SWEEP = "sweep";

  /** A cell's decoded part; {@code cellCount} locates the {@link IndexSummary}. */
  public record Part(int cellCount, SweepProgram program) {}

  public static final PartSource.Decoder<Part> DECODER =
      new PartSource.Decoder<>(CellIndex::decodePart, part -> part.program().getMemoryBytes());

  private CellIndex() {}

  /** Returns the output for the sweep in a cell's {@code part}, which has its core. */
  public static ByteWriter openSweep(io.deltaspan.format.Part.Writer part, int cellCount) {
    part.openSection(CELL_COUNT).putInt(cellCount);
    return part.openSection(SWEEP);
  }

  private static Part decodePart(byte[] content) {
    if (content[0] == 1) {
      // Version 1 has no section table: its sections follow each other.
      ByteReader input = FormatVersion.openPart(content, FORMAT_NAME, 1);
      return new Part(input.getInt(), SweepProgram.read(input, 1));
    }
    IndexSections sections = IndexSections.open(content, FORMAT_NAME);
    SweepProgram program =
        SweepProgram.read(sections.part().openSection(SWEEP), sections.wordCount());
    return new Part(
        sections.part().openSection(CELL_COUNT).getInt(),
        CoreCell.hasGraph(sections)
            ? EntryCompiler.addEntrySource(program, () -> CoreCell.readCore(sections))
            : program);
  }

  /** Returns the part of a cell, from the node's cache when it is there. */
  public static Part loadPart(PartSource indexParts, int cellIndex) {
    Part part = indexParts.getDecoded(cellIndex, DECODER);
    return indexParts.isReversed() ? new Part(part.cellCount, part.program.reverseArcs()) : part;
  }
}
