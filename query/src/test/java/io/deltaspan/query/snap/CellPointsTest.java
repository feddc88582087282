package io.deltaspan.query.snap;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.snapshot.CellCoordinates;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;

class CellPointsTest {
  /** Draws around the equator, a pole, the antimeridian or a city, or anywhere. */
  private static long[] drawPoint(SplittableRandom random, int area) {
    double[] center = new double[][] {{0, 0}, {0, 90}, {180, -17}, {2.35, 48.85}, {0, 0}}[area];
    double extent = area == 4 ? 180 : 0.5;
    // A coarse grid gives ties and equal points.
    double longitude =
        center[0] + Math.rint(random.nextDouble(-20, 20)) / 20 * (area == 1 ? 180 : extent);
    double latitude =
        Math.clamp(center[1] + Math.rint(random.nextDouble(-20, 20)) / 40 * extent, -90, 90);
    return new long[] {
      CellCoordinates.encodeDegrees(longitude > 180 ? longitude - 360 : longitude),
      CellCoordinates.encodeDegrees(latitude)
    };
  }

  @Test
  void findsTheNearestOfOverlappingAndEmptyBoxes() {
    for (long seed = 0; seed < 50; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int area = (int) (seed % 5);
      List<Envelope> boxes = Stream.generate(Envelope::new).limit(seed).toList();
      for (Envelope box : boxes) {
        for (int cornerCount = random.nextInt(3); cornerCount > 0; cornerCount--) {
          long[] corner = drawPoint(random, area);
          box.expandToInclude((double) corner[0], (double) corner[1]);
        }
      }
      BoxTree tree = new BoxTree(boxes);
      for (int query = 0; query < 100; query++) {
        long[] codes = drawPoint(random, area);
        SpherePoint point = new SpherePoint(codes[0], codes[1]);
        double limit = query % 2 == 0 ? SpherePoint.convertToHaversine(3000) : 2;
        ToDoubleFunction<Envelope> bound =
            box ->
                point.boundHaversine(
                    (long) box.getMinX(),
                    (long) box.getMaxX(),
                    (long) box.getMinY(),
                    (long) box.getMaxY());
        double expected =
            boxes.stream()
                .filter(box -> !box.isNull())
                .mapToDouble(bound)
                .filter(value -> value <= limit)
                .min()
                .orElse(-1);
        int nearest = tree.findNearestBox(point, limit);
        assertThat(nearest < 0 ? -1 : bound.applyAsDouble(boxes.get(nearest)))
            .as("seed %d", seed)
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void equalsAScanOfAllVertices() {
    for (long seed = 0; seed < 50; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int area = (int) (seed % 5);
      long[][] points =
          Stream.generate(() -> random.nextInt(20) == 0 ? new long[2] : drawPoint(random, area))
              .limit(1 + random.nextInt(900))
              .toArray(long[][]::new);
      CellCoordinates coordinates =
          new CellCoordinates(
              Arrays.stream(points).mapToLong(point -> point[0]).toArray(),
              Arrays.stream(points).mapToLong(point -> point[1]).toArray());
      int ownedCount = points.length * 9 / 10;
      CellPoints cell = new CellPoints(coordinates, ownedCount);
      for (int query = 0; query < 100; query++) {
        long[] codes = drawPoint(random, query % 4 == 0 ? 4 : area);
        SpherePoint point = new SpherePoint(codes[0], codes[1]);
        double limit = query % 3 == 0 ? SpherePoint.convertToHaversine(3000) : 2;
        IntToDoubleFunction haversine =
            vertex -> point.measureHaversine(points[vertex][0], points[vertex][1]);
        int expected =
            IntStream.range(0, ownedCount)
                .filter(
                    vertex ->
                        coordinates.isKnown(vertex) && haversine.applyAsDouble(vertex) <= limit)
                .boxed()
                .min(
                    Comparator.comparingDouble(haversine::applyAsDouble)
                        .thenComparing(Comparator.reverseOrder()))
                .orElse(-1);
        assertThat(cell.findNearest(point, limit, (left, right) -> right - left).vertex)
            .as("seed %d", seed)
            .isEqualTo(expected);
      }
    }
  }
}
