package io.deltaspan.format.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.Part;
import io.deltaspan.format.result.DistanceCodec;
import java.util.Set;

/** A {@link Part} of an index, whose weights have {@code wordCount} words each. */
public record IndexSections(Part part, int wordCount) {
  /** Both a section and a feature flag; absent if a weight is one word. */
  private static final String WORD_COUNT = "word_count";

  /** A section and a feature. Releases before 0.3.0 address ghosts by group, and have none. */
  public static final String BOUNDARY = "boundary";

  /** A feature flag: a sweep in this part has patched columns. */
  private static final String PATCHED = "patched";

  public static IndexSections open(byte[] content, String formatName) {
    Part part = new Part(content, formatName, Set.of(WORD_COUNT, BOUNDARY, PATCHED));
    return new IndexSections(
        part, part.hasSection(WORD_COUNT) ? part.openSection(WORD_COUNT).getVarInt() : 1);
  }

  public static Part.Writer createWriter(int wordCount) {
    Part.Writer part = new Part.Writer();
    part.requireFeature(PATCHED);
    if (wordCount > 1) {
      part.requireFeature(WORD_COUNT);
      part.openSection(WORD_COUNT).putVarLong(wordCount);
    }
    return part;
  }

  public static void writeWeights(ByteWriter output, long[] weights, int wordCount) {
    if (wordCount == 1) {
      output.putPackedLongs(weights);
    } else {
      DistanceCodec.writeDistances(output, weights, 0, weights.length / wordCount, wordCount);
    }
  }

  public static long[] readWeights(ByteReader input, int wordCount) {
    return wordCount == 1 ? input.getPackedLongs() : DistanceCodec.readDistances(input, wordCount);
  }
}
