package io.deltaspan.query.snap;

import io.deltaspan.format.snapshot.CellCoordinates;
import org.locationtech.jts.geom.Envelope;

/**
 * A point in the codes of {@link CellCoordinates}. Differences of codes are exact, so mirrored
 * neighbors tie. Distances are <em>haversines</em>, which order like great-circle distances.
 */
record SpherePoint(long longitude, long latitude, double cosine) {
  /** The mean radius of the WGS 84 ellipsoid. */
  private static final double EARTH_RADIUS_METERS = 6_371_008.8;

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

  /** Returns a lower bound on the haversines of the points in {@code box}. */
  double boundHaversine(Envelope box) {
    double northCodes = Math.max(0, Math.max(box.getMinY() - latitude, latitude - box.getMaxY()));
    double eastCodes =
        longitude >= box.getMinX() && longitude <= box.getMaxX()
            ? 0
            : Math.min(
                measureLongitudes((long) box.getMinX()), measureLongitudes((long) box.getMaxX()));
    double polarCodes = Math.max(box.getMaxY() - EQUATOR, EQUATOR - box.getMinY());
    double north = Math.sin(northCodes * RADIANS_PER_CODE / 2);
    double east = Math.sin(eastCodes * RADIANS_PER_CODE / 2);
    return BOUND_FACTOR
        * (north * north
            + cosine * Math.sin((FULL_TURN / 4.0 - polarCodes) * RADIANS_PER_CODE) * east * east);
  }

  /** Returns the shorter way round, which may cross the antimeridian. */
  private long measureLongitudes(long otherLongitude) {
    long difference = Math.abs(otherLongitude - longitude);
    return Math.min(difference, FULL_TURN - difference);
  }

  static double convertToMeters(double haversine) {
    return 2 * EARTH_RADIUS_METERS * StrictMath.asin(Math.sqrt(Math.min(1, haversine)));
  }

  static double convertToHaversine(double meters) {
    double sine = StrictMath.sin(Math.min(Math.PI / 2, meters / EARTH_RADIUS_METERS / 2));
    return sine * sine;
  }
}
