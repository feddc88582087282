package io.deltaspan.query.snap;

import io.deltaspan.common.RadixSort;
import io.deltaspan.format.snapshot.CellCoordinates;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.shape.fractal.HilbertCode;

/**
 * A point in the codes of {@link CellCoordinates}. Differences of codes are exact, so mirrored
 * neighbors tie. Distances are <em>haversines</em>, which order like great-circle distances.
 */
record SpherePoint(long longitude, long latitude, double cosine) {
  /** The mean radius of the WGS 84 ellipsoid. */
  private static final double EARTH_RADIUS_METERS = 6_371_008.8;

  private static final int HILBERT_LEVEL = 15;
  private static final long EQUATOR = CellCoordinates.encodeDegrees(0);
  private static final long FULL_TURN = CellCoordinates.encodeDegrees(360) - EQUATOR;
  private static final double RADIANS_PER_CODE = 2 * Math.PI / FULL_TURN;

  /** Keeps a bound below the haversines that it bounds, whatever their rounding. */
  private static final double BOUND_FACTOR = 1 - 1e-9;

  SpherePoint(long longitude, long latitude) {
    this(longitude, latitude, computeCosine(latitude));
  }

  /** Is exactly 0 at the poles, where all longitudes are one point. */
  private static double computeCosine(long latitude) {
    return StrictMath.sin((FULL_TURN / 4 - Math.abs(latitude - EQUATOR)) * RADIANS_PER_CODE);
  }

  /** Returns the same bits on every machine. */
  double measureHaversine(long otherLongitude, long otherLatitude) {
    double north = StrictMath.sin(Math.abs(otherLatitude - latitude) * RADIANS_PER_CODE / 2);
    double east = StrictMath.sin(measureLongitudes(otherLongitude) * RADIANS_PER_CODE / 2);
    return north * north + cosine * computeCosine(otherLatitude) * east * east;
  }

  /** Returns a lower bound on the haversines of the points in a box, at a tenth of their cost. */
  double boundHaversine(long west, long east, long south, long north) {
    long northCodes = Math.max(0, Math.max(south - latitude, latitude - north));
    long eastCodes =
        longitude >= west && longitude <= east
            ? 0
            : Math.min(measureLongitudes(west), measureLongitudes(east));
    long polarCodes = FULL_TURN / 4 - Math.max(north - EQUATOR, EQUATOR - south);
    double northSine = boundSine(northCodes * RADIANS_PER_CODE / 2);
    double eastSine = boundSine(eastCodes * RADIANS_PER_CODE / 2);
    return BOUND_FACTOR
        * (northSine * northSine
            + cosine * boundSine(polarCodes * RADIANS_PER_CODE) * eastSine * eastSine);
  }

  /**
   * The Taylor polynomial of degree 11, which is below the sine by under 10⁻⁷ up to a right angle.
   */
  private static double boundSine(double angle) {
    double square = angle * angle;
    double tail = 1.0 / 5040 - square * (1.0 / 362_880 - square * (1.0 / 39_916_800));
    return angle * (1 - square * (1.0 / 6 - square * (1.0 / 120 - square * tail)));
  }

  /** Returns the shorter way round, which may cross the antimeridian. */
  private long measureLongitudes(long otherLongitude) {
    long difference = Math.abs(otherLongitude - longitude);
    return Math.min(difference, FULL_TURN - difference);
  }

  /** Returns {@code indexes} in the order of a Hilbert curve through the box of their points. */
  static int[] sortAlongCurve(
      int[] indexes, IntToLongFunction longitudes, IntToLongFunction latitudes) {
    Envelope box = new Envelope();
    for (int index : indexes) {
      box.expandToInclude(
          (double) longitudes.applyAsLong(index), (double) latitudes.applyAsLong(index));
    }
    double scale = ((1 << HILBERT_LEVEL) - 1) / Math.max(1, box.maxExtent());
    long[] codes =
        Arrays.stream(indexes)
            .mapToLong(
                index ->
                    HilbertCode.encode(
                        HILBERT_LEVEL,
                        (int) ((longitudes.applyAsLong(index) - box.getMinX()) * scale),
                        (int) ((latitudes.applyAsLong(index) - box.getMinY()) * scale)))
            .toArray();
    return RadixSort.permute(indexes, RadixSort.sortRows(codes));
  }

  static double convertToMeters(double haversine) {
    return 2 * EARTH_RADIUS_METERS * StrictMath.asin(Math.sqrt(Math.min(1, haversine)));
  }

  static double convertToHaversine(double meters) {
    double sine = StrictMath.sin(Math.min(Math.PI / 2, meters / EARTH_RADIUS_METERS / 2));
    return sine * sine;
  }
}
