package io.deltaspan.query.routes;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Json;
import io.deltaspan.engine.route.RouteCells;
import io.deltaspan.engine.route.RouteOptions;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to the node that stores a cell. Its response is a list of columns. */
record CellCall(Header header, RouteCells.Query query) {
  /** What a call does with its query. */
  enum Operation {
    /** Returns the rounded distance of each pair; the query's value is the maximum distance. */
    READ_PAIRS,

    /** Like {@link #READ_PAIRS}, for pairs whose routes are traced next. */
    PREPARE_PAIRS,

    /** Returns the {@link NearestSources} of each vertex, with the same value. */
    READ_NEAREST,

    /** See {@link StoredCell#findChangedSources}. */
    COMPARE,

    /** Returns the id of each vertex. */
    READ_IDS,

    /** Returns the codes of each vertex's longitude and latitude. */
    READ_COORDINATES,

    /** See {@link RouteCells#readDistances}. */
    READ_EXPOSED,

    /** See {@link RouteCells#walkBack}. */
    WALK_BACK
  }

  /** {@code count} is that of the nearest sources, or of the prefetched vertices. */
  record Header(
      ResultCatalog.Reference result,
      Operation operation,
      int count,
      @Nullable RouteOptions options,
      ResultCatalog.@Nullable Reference base) {}

  static final RpcMethod<CellCall, long[][]> METHOD =
      new RpcMethod<>(
          "routes.cell",
          new RpcMethod.Codec<>(CellCall::encode, CellCall::decode),
          new RpcMethod.Codec<>(CellCall::encodeColumns, CellCall::decodeColumns));

  private byte[] encode() {
    return new ByteWriter()
        .putByteArray(Json.encode(header))
        .putInt(query.cellIndex())
        .putPackedInts(query.sources())
        .putPackedInts(query.vertices())
        .putPackedLongs(query.values())
        .toByteArray();
  }

  private static CellCall decode(byte[] content) {
    ByteReader input = new ByteReader(content);
    return new CellCall(
        Json.decode(input.getByteArray(), Header.class),
        new RouteCells.Query(
            input.getInt(), input.getPackedInts(), input.getPackedInts(), input.getPackedLongs()));
  }

  private static byte[] encodeColumns(long[][] columns) {
    ByteWriter output = new ByteWriter();
    for (long[] column : columns) {
      output.putPackedLongs(column);
    }
    return output.toByteArray();
  }

  private static long[][] decodeColumns(byte[] content) {
    List<long[]> columns = new ArrayList<>();
    for (ByteReader input = new ByteReader(content); input.hasRemaining(); ) {
      columns.add(input.getPackedLongs());
    }
    return columns.toArray(long[][]::new);
  }
}
