package io.deltaspan.query.routes;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.snapshot.CellCoordinates;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.tables.RowWriter;
import io.deltaspan.tables.TableFormat;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The ids and coordinates of the vertices in one table. It numbers them by <em>keys</em> as they
 * are added, then fetches them all at once, and then writes them.
 */
public final class VertexLabels {
  /** The key of a null. */
  public static final int NO_VERTEX = -1;

  private final Long2IntOpenHashMap keyOfAddress = new Long2IntOpenHashMap();
  private final LongArrayList addresses = new LongArrayList();
  private long[] ids = new long[0];
  private @Nullable VertexNames names;
  private CellCoordinates coordinates = new CellCoordinates(ids, ids);

  public VertexLabels() {
    keyOfAddress.defaultReturnValue(NO_VERTEX);
  }

  /**
   * Returns the format of a table of {@code result}, after checking that it can have a geometry.
   */
  public static TableFormat parseFormat(
      ResultCatalog.Result result, @Nullable String name, boolean hasGeometry) {
    TableFormat format = TableFormat.parse(name);
    if (hasGeometry) {
      LoadDetail.decode(result.snapshot()).columns().requireCoordinates();
    } else if (format == TableFormat.GEOJSON) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "GeoJSON needs --geometry");
    }
    return format;
  }

  /** Returns the key of the vertex at {@code address}. */
  public int addVertex(long address) {
    int key = keyOfAddress.putIfAbsent(address, addresses.size());
    if (key != NO_VERTEX) {
      return key;
    }
    addresses.add(address);
    return addresses.size() - 1;
  }

  /** Returns the address of each key. */
  public long[] listAddresses() {
    return addresses.toLongArray();
  }

  public void fetchLabels(ResultCells cells, boolean hasGeometry) {
    if (cells.getResult().names() == null) {
      ids = cells.readIds(listAddresses());
    } else {
      names = VertexNames.fromNames(cells.readNames(listAddresses()));
    }
    if (hasGeometry) {
      long[][] codes = cells.readCoordinates(listAddresses());
      coordinates = new CellCoordinates(codes[0], codes[1]);
    }
  }

  public void writeId(RowWriter rows, int key) {
    if (key == NO_VERTEX) {
      rows.addEmpty();
    } else if (names == null) {
      rows.addVertexId(key, ids[key]);
    } else {
      rows.addVertexName(key, names.bytes(), names.offsets()[key], names.getLength(key));
    }
  }

  /** Writes the point of one key, or the line between two. */
  public void writeGeometry(RowWriter rows, int... keys) {
    writeGeometry(rows, coordinates, keys);
  }

  /** Writes a null if one of {@code vertices} is {@link #NO_VERTEX} or has no coordinates. */
  public static void writeGeometry(RowWriter rows, CellCoordinates coordinates, int... vertices) {
    double[] values = new double[2 * vertices.length];
    for (int index = 0; index < vertices.length; index++) {
      if (vertices[index] == NO_VERTEX || !coordinates.isKnown(vertices[index])) {
        rows.addEmpty();
        return;
      }
      values[2 * index] = coordinates.getLongitude(vertices[index]);
      values[2 * index + 1] = coordinates.getLatitude(vertices[index]);
    }
    rows.addGeometry(values);
  }
}
