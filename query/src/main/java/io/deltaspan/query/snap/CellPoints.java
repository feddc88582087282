package io.deltaspan.query.snap;

import io.deltaspan.format.snapshot.CellCoordinates;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Envelope;

/** The owned vertices of a cell that have coordinates, indexed in runs along a Hilbert curve. */
final class CellPoints {
  private static final int RUN_LENGTH = 16;

  /** A vertex's local index and its haversine. */
  static final class Nearest {
    int vertex = -1;
    double haversine;
  }

  private final CellCoordinates coordinates;
  private final int[] vertices;
  private final BoxTree runs;

  CellPoints(CellCoordinates coordinates, int ownedCount) {
    this.coordinates = coordinates;
    int[] known = IntStream.range(0, ownedCount).filter(coordinates::isKnown).toArray();
    vertices =
        SpherePoint.sortAlongCurve(
            known,
            vertex -> coordinates.longitudeCodes()[vertex],
            vertex -> coordinates.latitudeCodes()[vertex]);
    runs =
        new BoxTree(
            IntStream.iterate(0, start -> start < known.length, start -> start + RUN_LENGTH)
                .mapToObj(
                    start ->
                        measureBox(vertices, start, Math.min(known.length, start + RUN_LENGTH)))
                .toList());
  }

  private Envelope measureBox(int[] localIndexes, int start, int end) {
    Envelope box = new Envelope();
    for (int index = start; index < end; index++) {
      box.expandToInclude(
          (double) coordinates.longitudeCodes()[localIndexes[index]],
          (double) coordinates.latitudeCodes()[localIndexes[index]]);
    }
    return box;
  }

  /**
   * Returns the nearest vertex within the haversine {@code limit}, and of several the first in
   * {@code order}.
   */
  Nearest findNearest(SpherePoint point, double limit, IntComparator order) {
    Nearest nearest = new Nearest();
    nearest.haversine = limit;
    runs.visitBoxes(
        point,
        limit,
        (run, _) -> {
          for (int index = run * RUN_LENGTH;
              index < Math.min(vertices.length, (run + 1) * RUN_LENGTH);
              index++) {
            int vertex = vertices[index];
            long longitude = coordinates.longitudeCodes()[vertex];
            long latitude = coordinates.latitudeCodes()[vertex];
            if (point.boundHaversine(longitude, longitude, latitude, latitude)
                > nearest.haversine) {
              continue;
            }
            double haversine = point.measureHaversine(longitude, latitude);
            if (haversine < nearest.haversine
                || (haversine == nearest.haversine
                    && (nearest.vertex < 0 || order.compare(vertex, nearest.vertex) < 0))) {
              nearest.vertex = vertex;
              nearest.haversine = haversine;
            }
          }
          return nearest.haversine;
        });
    return nearest;
  }

  long getMemoryBytes() {
    return 16L * coordinates.longitudeCodes().length + 4L * vertices.length + runs.getMemoryBytes();
  }
}
