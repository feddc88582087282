package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.InvalidRowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the columns of a table with a longitude and a latitude, by the names in its header. */
public final class PointColumnResolver extends ColumnResolver {
  private static final String VERTEX = "vertex";
  private static final String LONGITUDE = "longitude";
  private static final String LATITUDE = "latitude";
  private static final Map<String, String> DEFAULT_NAMES =
      Map.of(
          VERTEX, "vertex|vertex_id|node|node_id|osmid|id",
          LONGITUDE, "longitude|lon|lng|long|x|x_coord",
          LATITUDE, "latitude|lat|y|y_coord");

  /** Null if the rows are no vertices. */
  private final @Nullable String vertexName;

  private final String hint;

  private PointColumnResolver(Map<String, String> names, boolean hasVertices, String optionName) {
    super(
        TableKind.VERTEX_IDS,
        null,
        ValueOptions.DEFAULT.withAttributes(
            new AttributeColumns(Stream.of(LONGITUDE, LATITUDE).map(names::get).toList(), true)),
        false,
        BaseColumns.NONE,
        true);
    vertexName = hasVertices ? names.get(VERTEX) : null;
    hint =
        "; name the columns with %s %slongitude=NAME,latitude=NAME"
            .formatted(optionName, hasVertices ? "vertex=NAME," : "");
  }

  /** Returns the resolver of {@code --vertices}. The ids get the role of an edge's source. */
  public static PointColumnResolver forVertices(@Nullable List<String> entries) {
    return new PointColumnResolver(
        parseNames(entries, "--vertex-columns"), true, "--vertex-columns");
  }

  /** Returns the resolver of the points that {@code snap} reads. */
  public static PointColumnResolver forPoints(@Nullable List<String> entries) {
    return new PointColumnResolver(parseNames(entries, "--columns"), false, "--columns");
  }

  private static Map<String, String> parseNames(@Nullable List<String> entries, String optionName) {
    Map<String, String> names = new HashMap<>(DEFAULT_NAMES);
    for (String entry : Objects.requireNonNullElse(entries, List.<String>of())) {
      String[] parts = String.valueOf(entry).strip().split("\\s*=\\s*", 2);
      if (parts.length < 2 || names.put(parts[0], parts[1]) == null) {
        throw InvalidRowException.createError(
            "%s needs ROLE=NAME entries with the roles vertex, longitude and latitude, but has %s"
                .formatted(optionName, InvalidRowException.quoteText(String.valueOf(entry))));
      }
    }
    return names;
  }

  @Override
  boolean recognizesHeader(HeadRecord record, boolean isFirst) {
    return recognizesNames(record.fields());
  }

  @Override
  public boolean recognizesNames(List<String> names) {
    return Arrays.stream(getValues().attributes().findColumns(names))
        .allMatch(column -> column != AttributeColumns.NO_COLUMN);
  }

  @Override
  public TableRoles resolveRoles(Table table) {
    List<String> header = table.getHeader();
    try {
      getValues().attributes().validateHeader(header, true);
    } catch (InvalidRowException e) {
      throw new InvalidRowException(e.getMessage() + hint);
    }
    List<ColumnRole> roles =
        new ArrayList<>(Collections.nCopies(header.size(), ColumnRole.IGNORED));
    if (vertexName != null) {
      List<Integer> columns = AttributeColumns.findMatches(header, vertexName);
      if (columns.size() != 1) {
        throw new InvalidRowException(
            ColumnOption.describeHeader(header) + " needs exactly one column of vertex ids" + hint);
      }
      roles.set(columns.getFirst(), ColumnRole.SOURCE);
    }
    return new TableRoles(roles, Map.of());
  }
}
