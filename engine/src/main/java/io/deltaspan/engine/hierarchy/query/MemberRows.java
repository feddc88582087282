package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.hierarchy.GroupOwners;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The encoded {@link DistanceRows} that one worker has received for its members of a level. */
final class MemberRows implements Exchange.FrameHandler {
  private record BlockKey(int member, int firstSource) {}

  private final Map<BlockKey, byte[]> blocks = new HashMap<>();
  private final RowCodec codec = new RowCodec();

  /** Writes the record for {@link #handleFrame} that gives a member the selected {@code rows}. */
  void writeBlock(
      ByteWriter output, int member, int firstSource, DistanceRows distances, int[] rows) {
    output
        .putVarLong(member)
        .putVarLong(firstSource)
        .putByteArray(codec.encodeRows(distances, rows));
  }

  @Override
  public void handleFrame(int senderRank, ByteReader records) {
    while (records.hasRemaining()) {
      blocks.put(new BlockKey(records.getVarInt(), records.getVarInt()), records.getByteArray());
    }
  }

  /** Removes the blocks from {@code firstSource} on that fill {@code output}, and decodes them. */
  void takeBlocks(int member, int firstSource, DistanceRows output) {
    List<byte[]> taken = new ArrayList<>();
    for (int column = 0; column < output.getWidth(); column += GroupOwners.BLOCK_WIDTH) {
      taken.add(Objects.requireNonNull(blocks.remove(new BlockKey(member, firstSource + column))));
    }
    RowCodec.decodeBlocks(taken, GroupOwners.BLOCK_WIDTH, output);
  }
}
