package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.CellGroups;

/**
 * One level of groups in an index.
 *
 * @param firstPart the index of the first group's part
 * @param remainingArcCount the arcs of the graph that the level's contraction leaves
 * @param remainingBytes the memory of that graph
 */
public record IndexLevel(
    CellGroups groups, int firstPart, long remainingArcCount, long remainingBytes) {
  public int getEndPart() {
    return firstPart + groups.countGroups();
  }

  public GroupIndex loadGroup(PartSource indexParts, int group) {
    return indexParts.getDecoded(firstPart + group, GroupIndex.DECODER);
  }

  void write(ByteWriter output) {
    output.putPackedInts(groups.firstMembers()).putInt(firstPart);
    output.putLong(remainingArcCount).putLong(remainingBytes);
  }

  static IndexLevel read(ByteReader input) {
    return new IndexLevel(
        new CellGroups(input.getPackedInts()), input.getInt(), input.getLong(), input.getLong());
  }
}
