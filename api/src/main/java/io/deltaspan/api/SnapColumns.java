package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of the columns that {@code snap} uses in a table of points.
 *
 * @param replaced the columns of an earlier snap, which the new ones replace
 */
public record SnapColumns(int longitude, int latitude, List<Integer> replaced, List<String> notes) {
  /**
   * The table's column names.
   *
   * @param columns ROLE=NAME entries for the roles longitude and latitude
   */
  public record Request(List<String> header, @Nullable List<String> columns) {}
}
