package io.deltaspan.tables.schema;

import static io.deltaspan.tables.values.InvalidRowException.createError;
import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.tables.values.InvalidRowException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The selection of the columns of points, for a file and for a table that a client holds. */
public final class PointColumns {
  private static final String TABLE_NAME = "points";

  /** Column indexes; the {@code replaced} columns are those of an earlier snap. */
  public record Selection(
      int longitude, int latitude, List<Integer> replaced, List<String> notes) {}

  private record HeaderTable(List<String> header) implements Table {
    @Override
    public List<String> getHeader() {
      return header;
    }

    @Override
    public int getColumnCount() {
      return header.size();
    }

    @Override
    public Optional<String> readFirstValue(int index) {
      return Optional.empty();
    }

    @Override
    public Optional<List<String>> readTexts(int index) {
      return Optional.empty();
    }
  }

  private PointColumns() {}

  static ColumnResolver createResolver(@Nullable List<String> columnOption, boolean keepTotals) {
    return NamedColumnResolver.create(
        TableKind.POINTS,
        columnOption,
        ValueOptions.withoutWeights(keepTotals),
        false,
        () -> false);
  }

  /** Throws INVALID_INPUT for a header that a file of points may not have either. */
  public static Selection selectColumns(List<String> header, @Nullable List<String> columnOption) {
    if (header.isEmpty()) {
      throw createError("the header of the points has no columns");
    }
    ColumnResolver resolver = createResolver(columnOption, false);
    try {
      var _ = resolver.resolveRoles(new HeaderTable(header));
    } catch (InvalidRowException failure) {
      throw createError(TABLE_NAME + ": " + failure.getMessage());
    }
    int vertexColumn = SnapOutput.findVertexColumn(header);
    validateAddedNames(TABLE_NAME, header, vertexColumn >= 0);
    int[] axes = resolver.getValues().attributes().findColumns(header);
    return vertexColumn < 0
        ? new Selection(axes[0], axes[1], List.of(), List.of())
        : new Selection(
            axes[0],
            axes[1],
            List.of(vertexColumn, vertexColumn + 1),
            List.of(describeReplacement(TABLE_NAME)));
  }

  /** Only the output of an earlier snap, which {@code isSnapped} marks, may have the new names. */
  static void validateAddedNames(String tableName, List<String> names, boolean isSnapped) {
    for (String name : SnapOutput.NAMES) {
      if (Collections.frequency(names, name) > (isSnapped ? 1 : 0)) {
        throw createError(
            "%s: snap adds the column %s, which the table already has; rename the column"
                .formatted(tableName, quoteText(name)));
      }
    }
  }

  static String describeReplacement(String tableName) {
    return tableName + ": replaced the columns vertex and snap_distance of an earlier snap";
  }
}
