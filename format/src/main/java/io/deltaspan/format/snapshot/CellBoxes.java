package io.deltaspan.format.snapshot;

import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The bounding box of each cell's owned vertices, in the part after the {@link CellCoordinates}. A
 * cell across the antimeridian has a wide box.
 *
 * @param codes per cell the west, east, south and north limit; all are UNKNOWN without coordinates
 */
public record CellBoxes(long[] codes) {
  public static final int CODES_PER_CELL = 4;

  private static final String BOXES = "boxes";
  private static final PartSource.Decoder<CellBoxes> DECODER =
      new PartSource.Decoder<>(
          content ->
              new CellBoxes(
                  new Part(content, "cell boxes", Set.of()).openSection(BOXES).getPackedLongs()),
          boxes -> 8L * boxes.codes.length);

  public static CellBoxes load(PartSource parts, int cellCount) {
    return parts.getDecoded(CellCoordinates.getPartId(cellCount), DECODER);
  }

  /** Returns the codes of the box of the first {@code ownedCount} vertices. */
  public static long[] measureBox(CellCoordinates cell, int ownedCount) {
    return Stream.of(cell.longitudeCodes(), cell.latitudeCodes())
        .map(
            column ->
                Arrays.stream(column, 0, ownedCount)
                    .filter(code -> code != CellCoordinates.UNKNOWN)
                    .summaryStatistics())
        .flatMapToLong(
            range ->
                range.getCount() == 0
                    ? LongStream.of(CellCoordinates.UNKNOWN, CellCoordinates.UNKNOWN)
                    : LongStream.of(range.getMin(), range.getMax()))
        .toArray();
  }

  public byte[] encode() {
    Part.Writer part = new Part.Writer();
    part.openSection(BOXES).putPackedLongs(codes);
    return part.encode();
  }
}
