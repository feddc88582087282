package io.deltaspan.engine.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.engine.PartSource;
import io.deltaspan.engine.sssp.SearchGraph;
import java.util.ArrayList;
import java.util.List;

/**
 * The second level of an index: the cores of consecutive cells, merged and contracted again.
 *
 * @param top the group's share of the <em>top graph</em>, which is all that a job searches
 * @param memberPositions per member cell and core index, the position in {@code program}; mirrors
 *     follow the last position
 */
record GroupIndex(SearchGraph top, SweepProgram program, List<int[]> memberPositions) {
  private static final int FORMAT_VERSION = 1;

  static final PartSource.Decoder<GroupIndex> DECODER =
      new PartSource.Decoder<>(GroupIndex::decode, GroupIndex::getMemoryBytes);

  int getGroupIndex() {
    return top.getLayout().cellIndex();
  }

  long getMemoryBytes() {
    return top.getMemoryBytes()
        + program.getMemoryBytes()
        + 4L * memberPositions.stream().mapToLong(positions -> positions.length).sum();
  }

  /** Each of {@code memberIndexes} maps a member's core indexes to the group's local indexes. */
  static byte[] encode(CellIndex index, List<int[]> memberIndexes) {
    ByteWriter output = new ByteWriter().putByte(FORMAT_VERSION);
    index.program().write(output);
    index.core().write(output);
    int[] positions = index.program().computePositions();
    for (int[] localIndexes : memberIndexes) {
      output.putPackedColumn(localIndexes.length, coreIndex -> positions[localIndexes[coreIndex]]);
    }
    return output.toByteArray();
  }

  private static GroupIndex decode(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "group index", FORMAT_VERSION);
    SweepProgram program = SweepProgram.read(input);
    SearchGraph top = CoreCell.read(input).buildGraph(program.isDirected());
    List<int[]> memberPositions = new ArrayList<>();
    while (input.hasRemaining()) {
      memberPositions.add(input.getPackedInts());
    }
    return new GroupIndex(top, program, memberPositions);
  }
}
