package io.deltaspan.format.snapshot;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.LittleEndian;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.nio.charset.StandardCharsets;

/**
 * How a snapshot stores text ids. The engine sees each name as its 63-bit key.
 *
 * @param seed a seed of {@link #computeKey} under which no two names of the snapshot collide
 * @param firstPart the part that holds the {@link VertexNames} of cell 0; the others follow
 * @param normalized whether every name is known to be the normal form of its spellings
 */
public record TextIds(int seed, int firstPart, boolean normalized) {

  /** Hashes the UTF-8 name in {@code bytes[start, end)}. Stored formats depend on the value. */
  public static long computeKey(int seed, byte[] bytes, int start, int end) {
    long state = Hashing.mixBits((long) seed << 32 | (end - start));
    int offset = start;
    for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
      state = Hashing.mixBits(state ^ (long) LittleEndian.LONG.get(bytes, offset));
    }
    long tail = 0;
    for (int index = end - 1; index >= offset; index--) {
      tail = tail << Byte.SIZE | (bytes[index] & 0xff);
    }
    return Hashing.mixBits(state ^ tail) >>> 1;
  }

  /** Adds a name of a derived snapshot, which cannot change the seed and so refuses a collision. */
  public static void putName(Long2ObjectMap<String> nameOfKey, long key, String name) {
    String other = nameOfKey.put(key, name);
    if (other != null && !other.equals(name)) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "the hashes of the text ids '%s' and '%s' collide; rename one, or load the changed edge list"
              .formatted(other, name));
    }
  }

  public long computeKey(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return computeKey(seed, bytes, 0, bytes.length);
  }
}
