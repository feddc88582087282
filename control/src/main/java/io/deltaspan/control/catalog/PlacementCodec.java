package io.deltaspan.control.catalog;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.storage.PartPlacement;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Encodes an artifact's placement as a difference from that of its snapshot. A part that is stored
 * beside the snapshot's part of the same index costs only its bit-packed size.
 */
public final class PlacementCodec {
  private PlacementCodec() {}

  /** Encodes {@code parts}, whose indexes must be 0 to n - 1 in order. */
  public static byte[] encode(List<PartPlacement> parts, List<PartPlacement> base) {
    ByteWriter output = new ByteWriter();
    output.putPackedColumn(parts.size(), index -> parts.get(index).sizeBytes());
    for (PartPlacement part : parts) {
      int index = part.partIndex();
      if (index >= base.size() || !hasSameHolders(part, base.get(index))) {
        output.putVarLong(index).putVarLong(part.nodeIds().length);
        Arrays.stream(part.nodeIds()).forEach(output::putVarLong);
      }
    }
    return output.toByteArray();
  }

  public static List<PartPlacement> decode(byte[] encoded, List<PartPlacement> base) {
    ByteReader input = new ByteReader(encoded);
    int[] sizes = input.getPackedInts();
    int[][] holders = new int[sizes.length][];
    while (input.hasRemaining()) {
      int index = input.getVarInt();
      holders[index] = new int[input.getVarInt()];
      Arrays.setAll(holders[index], _ -> input.getVarInt());
    }
    return IntStream.range(0, sizes.length)
        .mapToObj(
            index ->
                new PartPlacement(
                    index,
                    sizes[index],
                    holders[index] != null ? holders[index] : base.get(index).nodeIds()))
        .toList();
  }

  private static boolean hasSameHolders(PartPlacement first, PartPlacement second) {
    return Arrays.equals(
        Arrays.stream(first.nodeIds()).sorted().toArray(),
        Arrays.stream(second.nodeIds()).sorted().toArray());
  }
}
