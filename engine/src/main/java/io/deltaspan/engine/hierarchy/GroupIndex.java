package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.engine.hierarchy.BoundaryAddresses.StoredGraph;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexSections;
import io.deltaspan.format.index.SweepProgram;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The sweep of a group: of the cores of consecutive members, merged and contracted again. Its part
 * also has the graph that remains, for a batch that searches it with distributed Δ-stepping.
 *
 * @param memberPositions per member and core index, the position in {@code program}; mirrors follow
 *     the last position
 */
public record GroupIndex(SweepProgram program, List<int[]> memberPositions) {
  private static final String FORMAT_NAME = "group index";
  private static final String SWEEP = "sweep";
  private static final String MEMBERS = "members";

  /** Version 1 has the length of the graph, and then the sections in a row. */
  private static final int VERSION_1_HEADER_BYTES = 1 + Integer.BYTES;

  public static final PartSource.Decoder<GroupIndex> DECODER =
      new PartSource.Decoder<>(GroupIndex::decode, GroupIndex::getMemoryBytes);

  private static final PartSource.DerivedKey<StoredGraph> REMAINING_GRAPH =
      new PartSource.DerivedKey<>() {};

  static GroupIndex load(PartSource indexParts, int partIndex) {
    return indexParts.getDecoded(partIndex, DECODER).orientArcs(indexParts.isReversed());
  }

  /** Returns the same group, and reads it through {@code broadcast} on a cache miss. */
  public static GroupIndex load(PartSource indexParts, int partIndex, PartBroadcast broadcast) {
    boolean reverses = indexParts.isReversed();
    PartSource forwardParts = indexParts.orientArcs(reverses);
    return forwardParts
        .getComposed(
            partIndex,
            DECODER,
            () ->
                decode(broadcast.readSections(partIndex, name -> !StoredGraph.readsSection(name))),
            DECODER.sizeInBytes())
        .orientArcs(reverses);
  }

  private GroupIndex orientArcs(boolean reverses) {
    return reverses ? new GroupIndex(program.reverseArcs(), memberPositions) : this;
  }

  static StoredGraph loadRemainingGraph(PartSource indexParts, int partIndex) {
    return indexParts.getComposed(
        partIndex,
        REMAINING_GRAPH,
        () -> decodeRemainingGraph(indexParts.readPart(partIndex), indexParts.isReversed()),
        StoredGraph::getMemoryBytes);
  }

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

  /** Completes a group's {@code part}, which has the remaining graph. */
  public byte[] encodePart(Part.Writer part) {
    program.write(part.openSection(SWEEP));
    memberPositions.forEach(part.openSection(MEMBERS)::putPackedInts);
    return part.encode();
  }

  private static StoredGraph decodeRemainingGraph(byte[] content, boolean reverses) {
    return content[0] == 1
        ? new StoredGraph(
            CoreCell.readGraph(
                new ByteReader(content, VERSION_1_HEADER_BYTES, readGraphLength(content)),
                1,
                reverses),
            null)
        : StoredGraph.read(IndexSections.open(content, FORMAT_NAME), reverses);
  }

  private static GroupIndex decode(byte[] content) {
    if (content[0] == 1) {
      int sweepOffset = VERSION_1_HEADER_BYTES + readGraphLength(content);
      ByteReader input = new ByteReader(content, sweepOffset, content.length - sweepOffset);
      return readSections(input, input, 1);
    }
    IndexSections sections = IndexSections.open(content, FORMAT_NAME);
    Part part = sections.part();
    return readSections(part.openSection(SWEEP), part.openSection(MEMBERS), sections.wordCount());
  }

  private static GroupIndex readSections(ByteReader sweep, ByteReader members, int wordCount) {
    SweepProgram program = SweepProgram.read(sweep, wordCount);
    List<int[]> memberPositions = new ArrayList<>();
    while (members.hasRemaining()) {
      memberPositions.add(members.getPackedInts());
    }
    return new GroupIndex(program, memberPositions);
  }

  private static int readGraphLength(byte[] content) {
    return FormatVersion.openPart(content, FORMAT_NAME, 1).getInt();
  }
}
