package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.engine.deltastepping.SearchGraph;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The sweep of a group: of the cores of consecutive members, merged and contracted again. Its part
 * begins with the graph that remains, for a wave that searches it with distributed Δ-stepping.
 *
 * @param memberPositions per member and core index, the position in {@code program}; mirrors follow
 *     the last position
 */
public record GroupIndex(SweepProgram program, List<int[]> memberPositions) {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  public static final PartSource.Decoder<GroupIndex> DECODER =
      new PartSource.Decoder<>(GroupIndex::decode, GroupIndex::getMemoryBytes);

  public static final PartSource.Decoder<SearchGraph> REMAINING_GRAPH =
      new PartSource.Decoder<>(GroupIndex::decodeRemainingGraph, SearchGraph::getMemoryBytes);

  long getMemoryBytes() {
    return program.getMemoryBytes()
        + 4L * memberPositions.stream().mapToLong(positions -> positions.length).sum();
  }

  /** Each of {@code memberIndexes} maps a member's core indexes to the group's local indexes. */
  public static GroupIndex create(SweepProgram program, List<int[]> memberIndexes) {
    int[] positions = program.computePositions();
    return new GroupIndex(
        program,
        memberIndexes.stream()
            .map(indexes -> Arrays.stream(indexes).map(index -> positions[index]).toArray())
            .toList());
  }

  public byte[] encodePart(CoreCell remaining) {
    ByteWriter graph = new ByteWriter();
    remaining.writeGraph(graph, program.isDirected());
    ByteWriter output = new ByteWriter().putByte(FORMAT_VERSION).putInt(graph.getSize());
    output.putBytes(graph.getArray(), 0, graph.getSize());
    program.write(output);
    memberPositions.forEach(output::putPackedInts);
    return output.toByteArray();
  }

  private static SearchGraph decodeRemainingGraph(byte[] content) {
    return CoreCell.readGraph(new ByteReader(content, HEADER_BYTES, openPart(content).getInt()));
  }

  private static GroupIndex decode(byte[] content) {
    int sweepOffset = HEADER_BYTES + openPart(content).getInt();
    ByteReader input = new ByteReader(content, sweepOffset, content.length - sweepOffset);
    SweepProgram program = SweepProgram.read(input);
    List<int[]> memberPositions = new ArrayList<>();
    while (input.hasRemaining()) {
      memberPositions.add(input.getPackedInts());
    }
    return new GroupIndex(program, memberPositions);
  }

  private static ByteReader openPart(byte[] content) {
    return FormatVersion.openPart(content, "group index", FORMAT_VERSION);
  }
}
