package io.deltaspan.jobs.backup;

import io.deltaspan.common.Json;
import java.util.List;
import java.util.stream.Stream;

/**
 * The parts that tasks have transferred.
 *
 * @param damage describes the first few of {@code damagedCount} files, in alphabetical order
 */
record PartTotals(long partCount, long sizeBytes, long damagedCount, List<String> damage) {
  static final PartTotals ZERO = new PartTotals(0, 0, 0, List.of());
  private static final int MAX_DAMAGE_COUNT = 10;

  static PartTotals countPart(byte[] content) {
    return new PartTotals(1, content.length, 0, List.of());
  }

  static PartTotals sumEncoded(List<byte[]> operands) {
    return operands.stream()
        .map(each -> Json.decode(each, PartTotals.class))
        .reduce(ZERO, PartTotals::add);
  }

  PartTotals add(PartTotals other) {
    return new PartTotals(
        partCount + other.partCount,
        sizeBytes + other.sizeBytes,
        damagedCount + other.damagedCount,
        Stream.concat(damage.stream(), other.damage.stream())
            .sorted()
            .limit(MAX_DAMAGE_COUNT)
            .toList());
  }
}
