package io.deltaspan.faults;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * Stands for an exported CSV in a history.
 *
 * @param lineSetHash independent of the order of lines, for comparison with an oracle
 * @param contentHash dependent on the order, for comparison with another read
 */
public record ExportDigest(long lineCount, long lineSetHash, long contentHash) {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  static ExportDigest digestLines(List<String> lines) {
    long lineSetHash = 0;
    long contentHash = 0;
    for (String line : lines) {
      long lineHash = line.length();
      for (int index = 0; index < line.length(); index++) {
        lineHash = HashCommon.murmurHash3(lineHash * MULTIPLIER + line.charAt(index));
      }
      lineSetHash += lineHash;
      contentHash = contentHash * MULTIPLIER + lineHash;
    }
    return new ExportDigest(lines.size(), lineSetHash, contentHash);
  }
}
