package io.deltaspan.query.snap;

import io.deltaspan.api.SnapRequest;
import io.deltaspan.api.SnappedPoints;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellBoxes;
import io.deltaspan.format.snapshot.CellCoordinates;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.ScatterGather.Request;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.storage.BlobId;
import io.deltaspan.tables.rows.EndpointColumns;
import io.deltaspan.transport.rpc.RpcMethod;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;

/**
 * Finds the nearest vertex of points, on the nodes that store the cells. Each point first goes to
 * the cell with the nearest bounding box, and then to the others whose boxes are within the
 * distance found there.
 */
public final class SnapQuery {
  /** The most points of one lookup, so that the threads of a node share a cell. */
  private static final int MAX_LOOKUP_LENGTH = 4096;

  /** Bounds the memory of a request on a graph whose cells all overlap. */
  private static final int MAX_PENDING_COUNT = 1 << 17;

  private static final int BYTES_PER_POINT = 400;
  private static final int BYTES_PER_VERTEX = 64;
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(10);

  /**
   * {@code points} has a longitude code, a latitude code and the bits of a haversine limit for
   * each.
   */
  private record Lookup(
      long artifactId, int cell, int ownedCount, @Nullable TextIds textIds, long[] points) {}

  private record Response(@Nullable String[] vertices, long[] haversineBits) {}

  private record IndexKey(int ownedCount) implements PartSource.DerivedKey<CellPoints> {}

  private static final PartSource.DerivedKey<long[]> VERTEX_IDS = new PartSource.DerivedKey<>() {};

  private final ControlPlane control;
  private final ArtifactReader artifacts;
  private final ScatterGather replicaNodes;
  private final ReadResources resources;
  private final ScatterGather.Service<Lookup, Response> snapping;

  public SnapQuery(
      ControlPlane control,
      ArtifactReader artifacts,
      ScatterGather replicaNodes,
      ReadResources resources) {
    this.control = control;
    this.artifacts = artifacts;
    this.replicaNodes = replicaNodes;
    this.resources = resources;
    snapping =
        replicaNodes.registerService(
            RpcMethod.forJson("query.snap", Lookup.class, Response.class),
            lookup ->
                resources.submitYieldingRead(
                    resources.tables(),
                    (long) BYTES_PER_VERTEX * lookup.ownedCount
                        + estimatePendingBytes(lookup.textIds) * (lookup.points.length / 3),
                    yieldPoint -> searchCell(lookup, yieldPoint)));
  }

  public SnappedPoints snapPoints(
      String snapshotName, @Nullable Long snapshotId, SnapRequest request) {
    SpherePoint[] points = parsePoints(request);
    double maxMeters =
        Objects.requireNonNullElse(request.maxSnapDistance(), Double.POSITIVE_INFINITY);
    requireInput(maxMeters >= 0, "max_snap_distance must not be negative, but is " + maxMeters);
    SnapshotRecord snapshot = control.getSnapshot(snapshotName).requireId(snapshotId);
    try (var memory = resources.reserveResponse((long) BYTES_PER_POINT * points.length)) {
      return new Search(snapshot, points, maxMeters, memory).findVertices();
    } catch (DeltaspanException failure) {
      if (failure.getCode() == ErrorCode.DATA_LOST) {
        // The snapshot may have been deleted meanwhile.
        var _ = control.getSnapshot(snapshotName).requireId(snapshot.load().artifactId());
      }
      throw failure;
    }
  }

  private static SpherePoint[] parsePoints(SnapRequest request) {
    List<Double> longitudes = request.longitudes();
    List<Double> latitudes = request.latitudes();
    requireInput(
        longitudes != null
            && latitudes != null
            && longitudes.size() == latitudes.size()
            && longitudes.size() <= SnapRequest.MAX_POINT_COUNT,
        "longitudes and latitudes must be lists of equal length, at most "
            + SnapRequest.MAX_POINT_COUNT);
    SpherePoint[] points = new SpherePoint[longitudes.size()];
    for (int index = 0; index < points.length; index++) {
      Double longitude = longitudes.get(index);
      Double latitude = latitudes.get(index);
      if (longitude == null || latitude == null || !CellCoordinates.isValid(longitude, latitude)) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT,
            "the point at index %d, (%s, %s), %s"
                .formatted(index, longitude, latitude, CellCoordinates.RANGE_RULE));
      }
      points[index] =
          new SpherePoint(
              CellCoordinates.encodeDegrees(longitude), CellCoordinates.encodeDegrees(latitude));
    }
    return points;
  }

  private static void requireInput(boolean condition, String message) {
    if (!condition) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, message);
    }
  }

  private Response searchCell(Lookup lookup, Runnable yieldPoint) {
    PartSource parts = artifacts.openArtifact(lookup.artifactId);
    CellPoints cell =
        parts.getComposed(
            CellCoordinates.getPartId(lookup.cell),
            new IndexKey(lookup.ownedCount),
            () -> new CellPoints(CellCoordinates.load(parts, lookup.cell), lookup.ownedCount),
            CellPoints::getMemoryBytes);
    IntFunction<String> namer = openNames(parts, lookup);
    Comparator<String> order = createOrder(lookup.textIds);
    int count = lookup.points.length / 3;
    Response response = new Response(new String[count], new long[count]);
    for (int index = 0; index < count; index++) {
      yieldPoint.run();
      CellPoints.Nearest nearest =
          cell.findNearest(
              new SpherePoint(lookup.points[3 * index], lookup.points[3 * index + 1]),
              Double.longBitsToDouble(lookup.points[3 * index + 2]),
              (left, right) -> order.compare(namer.apply(left), namer.apply(right)));
      response.vertices[index] = nearest.vertex < 0 ? null : namer.apply(nearest.vertex);
      response.haversineBits[index] = Double.doubleToRawLongBits(nearest.haversine);
    }
    return response;
  }

  private static IntFunction<String> openNames(PartSource parts, Lookup lookup) {
    if (lookup.textIds != null) {
      return new VertexResolver.NameSource(parts, lookup.textIds).getNames(lookup.cell)::getName;
    }
    SnapshotReader reader = SnapshotReader.open(parts);
    long[] ids =
        reader.loadTopologyView(
            lookup.cell,
            VERTEX_IDS,
            () -> reader.readVertexIds(lookup.cell),
            values -> 8L * values.length);
    return vertex -> Long.toString(ids[vertex]);
  }

  /** Text ids are ordered by their code points, which UTF-8 keeps and UTF-16 does not. */
  private static Comparator<String> createOrder(@Nullable TextIds textIds) {
    return textIds == null
        ? Comparator.comparingLong(Long::parseLong)
        : Comparator.comparing(id -> id.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);
  }

  /** Returns the memory of one point in a lookup, whose id is a string and JSON on its way. */
  private static long estimatePendingBytes(@Nullable TextIds textIds) {
    return textIds == null ? 128 : 4L * EndpointColumns.MAX_NAME_BYTES;
  }

  /** One request, on the node that has received it. */
  private final class Search {
    private final long artifactId;
    private final LoadDetail detail;
    private final SpherePoint[] points;
    private final double maxMeters;
    private final @Nullable String[] vertices;
    private final double[] haversines;
    private final SortedMap<Integer, IntArrayList> pendingByCell = new TreeMap<>();
    private final MemoryPool.Reservation memory;
    private final int maxPendingCount;
    private int pendingCount;

    /** The memory of the characters of {@link #vertices}. */
    private long idBytes;

    Search(
        SnapshotRecord snapshot,
        SpherePoint[] points,
        double maxMeters,
        MemoryPool.Reservation memory) {
      artifactId = snapshot.load().artifactId();
      detail = LoadDetail.decode(snapshot);
      detail.columns().requireCoordinates();
      this.memory = memory;
      maxPendingCount =
          resources.fitWindow(estimatePendingBytes(detail.textIds()), MAX_PENDING_COUNT);
      this.points = points;
      this.maxMeters = maxMeters;
      vertices = new String[points.length];
      haversines = new double[points.length];
      // The limit applies to the rounded distance, and a haversine may exceed 1 by its rounding.
      Arrays.fill(haversines, SpherePoint.convertToHaversine(maxMeters + 1) * (1 + 1e-9));
    }

    SnappedPoints findVertices() {
      BoxTree cells = new BoxTree(listBoxes());
      int[] firstCells = new int[points.length];
      // Consecutive points then search the same part of a cell, which stays in the processor's
      // cache.
      int[] order =
          SpherePoint.sortAlongCurve(
              IntStream.range(0, points.length).toArray(),
              point -> points[point].longitude(),
              point -> points[point].latitude());
      for (boolean isFirstRound : new boolean[] {true, false}) {
        for (int point : order) {
          if (isFirstRound) {
            firstCells[point] = cells.findNearestBox(points[point], haversines[point]);
            if (firstCells[point] >= 0) {
              addPendingPoint(firstCells[point], point);
            }
          } else {
            cells.visitBoxes(
                points[point],
                haversines[point],
                (cell, _) -> {
                  if (cell != firstCells[point]) {
                    addPendingPoint(cell, point);
                  }
                  return haversines[point];
                });
          }
          if (pendingCount >= maxPendingCount || point == order[order.length - 1]) {
            searchPendingCells();
          }
        }
      }
      return new SnappedPoints(
          IntStream.range(0, points.length).mapToObj(this::describePoint).toList());
    }

    private void addPendingPoint(int cell, int point) {
      pendingByCell.computeIfAbsent(cell, _ -> new IntArrayList()).add(point);
      pendingCount++;
    }

    private List<Envelope> listBoxes() {
      long[] codes =
          CellBoxes.load(artifacts.openArtifact(artifactId), detail.layout().countCells()).codes();
      return IntStream.iterate(
              0, west -> west < codes.length, west -> west + CellBoxes.CODES_PER_CELL)
          .mapToObj(
              west ->
                  codes[west] == CellCoordinates.UNKNOWN
                      ? new Envelope()
                      : new Envelope(
                          (double) codes[west],
                          (double) codes[west + 1],
                          (double) codes[west + 2],
                          (double) codes[west + 3]))
          .toList();
    }

    private void reserveMemory() {
      long sizeBytes =
          (long) BYTES_PER_POINT * points.length
              + idBytes
              + estimatePendingBytes(detail.textIds()) * pendingCount;
      long maxIdBytes = 2 * resources.requestBytes();
      // Without long ids, the limit on the points bounds the request.
      if (idBytes > maxIdBytes) {
        throw new DeltaspanException(
            ErrorCode.INSUFFICIENT_CAPACITY,
            "the vertex ids of %d points need more than %d MiB, an eighth of this node's memory; send fewer points at once"
                .formatted(points.length, maxIdBytes >> 20));
      }
      memory.resize(sizeBytes, MEMORY_TIMEOUT);
    }

    private void searchPendingCells() {
      reserveMemory();
      List<Request<Lookup>> requests = new ArrayList<>();
      List<IntList> pointsOfRequest = new ArrayList<>();
      pendingByCell.forEach(
          (cell, pending) -> {
            for (int start = 0; start < pending.size(); start += MAX_LOOKUP_LENGTH) {
              IntList indexes =
                  pending.subList(start, Math.min(pending.size(), start + MAX_LOOKUP_LENGTH));
              long[] values = new long[3 * indexes.size()];
              for (int index = 0; index < indexes.size(); index++) {
                int point = indexes.getInt(index);
                values[3 * index] = points[point].longitude();
                values[3 * index + 1] = points[point].latitude();
                values[3 * index + 2] = Double.doubleToRawLongBits(haversines[point]);
              }
              pointsOfRequest.add(indexes);
              requests.add(
                  new Request<>(
                      new BlobId(artifactId, cell),
                      new Lookup(
                          artifactId,
                          cell,
                          detail.layout().cellVertexCounts()[cell],
                          detail.textIds(),
                          values)));
            }
          });
      List<Response> responses =
          replicaNodes.gatherResponses(ScatterGather.Workload.TABLE, snapping, requests);
      for (int request = 0; request < responses.size(); request++) {
        acceptResponse(pointsOfRequest.get(request), responses.get(request));
      }
      pendingByCell.clear();
      pendingCount = 0;
    }

    private void acceptResponse(IntList indexes, Response response) {
      Comparator<@Nullable String> order = Comparator.nullsLast(createOrder(detail.textIds()));
      for (int index = 0; index < indexes.size(); index++) {
        int point = indexes.getInt(index);
        double haversine = Double.longBitsToDouble(response.haversineBits[index]);
        if (haversine < haversines[point]
            || (haversine == haversines[point]
                && order.compare(response.vertices[index], vertices[point]) < 0)) {
          idBytes += measureId(response.vertices[index]) - measureId(vertices[point]);
          vertices[point] = response.vertices[index];
          haversines[point] = haversine;
        }
      }
    }

    /** A string takes one byte per character if all are in Latin-1, and otherwise two. */
    private static int measureId(@Nullable String id) {
      return id == null ? 0 : id.length() * (id.chars().allMatch(value -> value < 256) ? 1 : 2);
    }

    private SnappedPoints.Point describePoint(int point) {
      double meters = Math.round(1000 * SpherePoint.convertToMeters(haversines[point])) / 1000.0;
      return vertices[point] == null || meters > maxMeters
          ? new SnappedPoints.Point(null, null)
          : new SnappedPoints.Point(vertices[point], meters);
    }
  }
}
