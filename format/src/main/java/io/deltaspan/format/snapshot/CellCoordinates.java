package io.deltaspan.format.snapshot;

import io.deltaspan.common.PartId;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import java.util.Set;

/**
 * The WGS 84 coordinates of a cell's vertices by local index, mirrors and ghosts included. A code
 * is {@link #UNKNOWN}, or 1 plus the offset from -180° in units of 10⁻⁷°.
 */
public record CellCoordinates(long[] longitudeCodes, long[] latitudeCodes) {
  public static final long UNKNOWN = 0;

  /** Completes the error for a point that is not {@link #isValid}. */
  public static final String RANGE_RULE =
      "needs a longitude from -180 to 180 and a latitude from -90 to 90; convert projected coordinates to WGS 84 (EPSG:4326)";

  private static final double UNITS_PER_DEGREE = 1e7;
  private static final long ZERO_CODE = 1_800_000_001L;
  private static final String LONGITUDES = "longitudes";
  private static final String LATITUDES = "latitudes";
  private static final PartSource.Decoder<CellCoordinates> DECODER =
      new PartSource.Decoder<>(CellCoordinates::decode, cell -> 16L * cell.longitudeCodes.length);

  public static int getPartId(int cell) {
    return PartId.pack(SnapshotLayers.COORDINATES, cell);
  }

  /** Returns the coordinates of {@code cell}, from the node's cache when they are there. */
  public static CellCoordinates load(PartSource parts, int cell) {
    return parts.getDecoded(getPartId(cell), DECODER);
  }

  public static boolean isValid(double longitude, double latitude) {
    return Math.abs(longitude) <= 180 && Math.abs(latitude) <= 90;
  }

  public static long encodeDegrees(double degrees) {
    return ZERO_CODE + Math.round(degrees * UNITS_PER_DEGREE);
  }

  /** Returns NaN for {@link #UNKNOWN}. */
  public static double decodeDegrees(long code) {
    return code == UNKNOWN ? Double.NaN : (code - ZERO_CODE) / UNITS_PER_DEGREE;
  }

  /** Returns false for a vertex that the table of vertices did not list. */
  public boolean isKnown(int localIndex) {
    return longitudeCodes[localIndex] != UNKNOWN;
  }

  public double getLongitude(int localIndex) {
    return decodeDegrees(longitudeCodes[localIndex]);
  }

  public double getLatitude(int localIndex) {
    return decodeDegrees(latitudeCodes[localIndex]);
  }

  public byte[] encode() {
    Part.Writer part = new Part.Writer();
    PatchedColumn.writeLongs(part.openSection(LONGITUDES), longitudeCodes);
    PatchedColumn.writeLongs(part.openSection(LATITUDES), latitudeCodes);
    return part.encode();
  }

  public static CellCoordinates decode(byte[] content) {
    Part part = new Part(content, "cell coordinates", Set.of());
    return new CellCoordinates(
        PatchedColumn.readLongs(part.openSection(LONGITUDES)),
        PatchedColumn.readLongs(part.openSection(LATITUDES)));
  }
}
