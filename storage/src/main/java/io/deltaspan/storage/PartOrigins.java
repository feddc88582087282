package io.deltaspan.storage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * For each part of an artifact, the artifact whose blob of the same index has its content. The
 * arrays are run-length encoded and are never changed.
 *
 * @param partEnds for each run, the index after its last part
 * @param artifactIds for each run, the artifact that stores it, or {@link #DELETED}
 */
public record PartOrigins(int[] partEnds, long[] artifactIds) {
  /** The origin of a part that was deleted with its artifact, while other parts are shared. */
  public static final long DELETED = 0;

  public static PartOrigins collectRuns(int partCount, IntToLongFunction originOfPart) {
    IntArrayList ends = new IntArrayList();
    LongArrayList ids = new LongArrayList();
    for (int part = 0; part < partCount; part++) {
      long id = originOfPart.applyAsLong(part);
      if (ids.isEmpty() || ids.topLong() != id) {
        ids.add(id);
      } else {
        ends.popInt();
      }
      ends.add(part + 1);
    }
    return new PartOrigins(ends.toIntArray(), ids.toLongArray());
  }

  public long findArtifactId(int partIndex) {
    int index = Arrays.binarySearch(partEnds, partIndex);
    return artifactIds[index >= 0 ? index + 1 : -1 - index];
  }

  /** Returns the parts that {@code artifactId} stores. */
  public BitSet findParts(long artifactId) {
    BitSet parts = new BitSet();
    for (int run = 0; run < partEnds.length; run++) {
      if (artifactIds[run] == artifactId) {
        parts.set(run == 0 ? 0 : partEnds[run - 1], partEnds[run]);
      }
    }
    return parts;
  }
}
