package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnRole.DIRECTION;
import static io.deltaspan.tables.edges.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.edges.ColumnRole.IGNORED;
import static io.deltaspan.tables.edges.ColumnRole.REVERSE_WEIGHT;

import io.deltaspan.tables.edges.FileLayout.Dialect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The input rules of the release that accepted a job. A job's specification stores the name. A
 * release that reads valid input as another graph adds a version, and a check for the earlier ones.
 */
public enum InputRules {
  /** Commit 68553c8. */
  VERSION_1,
  /** Commit fe5e171. */
  VERSION_2,
  VERSION_3;

  public static final InputRules CURRENT = VERSION_3;

  /** Describes what these earlier rules may have read otherwise in the layout of a load's file. */
  public Optional<String> findLoadDifference(FileLayout layout, ColumnResolver resolver) {
    ColumnOption option = resolver.getOption();
    List<ColumnRole> listed = listAssignedRoles(layout, option);
    if (layout.hasEdgeIds()
        && !listed.contains(EDGE_ID)
        && (option.isOrdered() || listed.containsAll(ColumnResolver.DEFAULT_ROLES))) {
      return describeRole(layout, EDGE_ID);
    }
    if (ExportHeader.marksFixedPoint(layout) || ExportHeader.marksDoubles(layout)) {
      return Optional.of(
          "the column '%s' now selects the weight format".formatted(layout.header().getLast()));
    }
    if (this != VERSION_1) {
      return Optional.empty();
    }
    if (layout.dialect() == Dialect.EDGE_LIST
        && layout.dataOffset() == 0
        && !layout.header().isEmpty()
        && !layout.roles().equals(ColumnResolver.DEFAULT_ROLES)) {
      return Optional.of("a file without a header now takes that of the first file");
    }
    // A RangeIndex of pandas is the last column.
    boolean mayHaveIndexIds =
        layout.dialect() == Dialect.PARQUET
            && layout.roles().getLast() == EDGE_ID
            && !listed.contains(EDGE_ID);
    return Stream.of(DIRECTION, REVERSE_WEIGHT, EDGE_ID)
        .filter(role -> role == EDGE_ID ? mayHaveIndexIds : layout.hasColumn(role))
        .findFirst()
        .flatMap(role -> describeRole(layout, role));
  }

  /** Describes a column of a change file whose role follows from the base's load alone. */
  public static Optional<String> findChangeDifference(FileLayout layout, ColumnResolver resolver) {
    List<ColumnRole> roles = layout.roles();
    if (layout.header().isEmpty()) {
      return !resolver.getOption().isOrdered()
              && layout.hasColumn(ColumnRole.SOURCE)
              && Collections.indexOfSubList(ColumnResolver.DEFAULT_ROLES, roles) != 0
          ? Optional.of("a file without a header now has the columns of the base's input")
          : Optional.empty();
    }
    List<ColumnRole> listed = listAssignedRoles(layout, resolver.getOption());
    return IntStream.range(0, roles.size())
        .filter(
            index -> {
              ColumnRole meaning = ColumnNames.findRole(layout.header().get(index));
              if (roles.get(index) != IGNORED) {
                return roles.get(index) != meaning && roles.get(index) != listed.get(index);
              }
              // In a table of ids, version 2 preferred the role's own name, or else the base's.
              return meaning != IGNORED
                  && !resolver.getOption().isAssigned(meaning)
                  && (layout.hasColumn(ColumnRole.SOURCE)
                      || (resolver.listUniformRoles().contains(meaning)
                          && (!layout.hasColumn(meaning)
                              || ChangeRoles.isOwnName(meaning, layout.header().get(index)))));
            })
        .mapToObj(
            index ->
                "the base's load now decides the role of the column "
                    + InvalidRowException.quoteText(layout.header().get(index)))
        .findFirst();
  }

  private static List<ColumnRole> listAssignedRoles(FileLayout layout, ColumnOption option) {
    List<String> header = layout.header();
    if (header.isEmpty() || layout.isGraphFormat()) {
      return layout.roles();
    }
    List<ColumnRole> roles =
        new ArrayList<>(
            option.isOrdered()
                ? option.resolveOrder(header, header.size())
                : Collections.nCopies(header.size(), IGNORED));
    option.getNamesByRole().keySet().stream()
        .filter(layout::hasColumn)
        .forEach(role -> roles.set(layout.roles().indexOf(role), role));
    return roles;
  }

  private static Optional<String> describeRole(FileLayout layout, ColumnRole role) {
    return Optional.of(
        "the column %s now gives the %s, unless --columns has %2$s=-"
            .formatted(InvalidRowException.quoteText(layout.getColumnName(role)), role.getName()));
  }
}
