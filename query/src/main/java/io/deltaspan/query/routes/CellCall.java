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

  /**
   * What the calls of one round trip share.
   *
   * @param count that of the nearest sources
   */
  record Header(
      ResultCatalog.Reference result,
      Operation operation,
      int count,
      @Nullable RouteOptions options,
      RouteCells.Hubs hubs,
      ResultCatalog.@Nullable Reference base) {}

  static final String METHOD_NAME = "routes.cell";

  /** The calls to one node, which have one header. */
  static final RpcMethod.Codec<List<CellCall>> LIST_CODEC =
      new RpcMethod.Codec<>(CellCall::encodeCalls, CellCall::decodeCalls);

  static final RpcMethod.Codec<long[][]> RESPONSE_CODEC =
      new RpcMethod.Codec<>(CellCall::encodeColumns, CellCall::decodeColumns);

  private static byte[] encodeCalls(List<CellCall> calls) {
    ByteWriter output = new ByteWriter().putByteArray(Json.encode(calls.getFirst().header));
    for (CellCall call : calls) {
      output
          .putInt(call.query.cellIndex())
          .putPackedInts(call.query.sources())
          .putPackedInts(call.query.vertices())
          .putPackedLongs(call.query.values());
    }
    return output.toByteArray();
  }

  private static List<CellCall> decodeCalls(byte[] content) {
    ByteReader input = new ByteReader(content);
    Header header = Json.decode(input.getByteArray(), Header.class);
    List<CellCall> calls = new ArrayList<>();
    while (input.hasRemaining()) {
      calls.add(
          new CellCall(
              header,
              new RouteCells.Query(
                  input.getInt(),
                  input.getPackedInts(),
                  input.getPackedInts(),
                  input.getPackedLongs())));
    }
    return calls;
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
