package io.deltaspan.tables.schema;

import static io.deltaspan.tables.values.InvalidRowException.createError;
import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.tables.values.InvalidRowException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** Gives a table of pairs the roles of an edge list: the vertex as target, the demand as weight. */
final class PairColumnResolver extends ColumnResolver {
  private static final List<ColumnRole> ROLES = TableKind.EDGES.defaultRoles();
  private static final List<String> ROLE_NAMES = List.of("source", "vertex", "demand");

  /** By role, the normalized names beside the synonyms of an edge list's endpoints. */
  private static final List<Pattern> SYNONYMS =
      List.of(
          Pattern.compile("depot(id)?"),
          Pattern.compile("(vertex|node|customer)(id)?"),
          Pattern.compile("demand|flow|trips|volume|quantity|tons|tonnes|weight"));

  private final int roleCount;
  private final Map<ColumnRole, String> namesByRole = new EnumMap<>(ColumnRole.class);

  /** {@code entries} are those of {@code --columns}. */
  PairColumnResolver(
      List<String> entries, boolean hasDemands, ValueOptions values, BooleanSupplier idTypeQuery) {
    super(TableKind.EDGES, values, !hasDemands, idTypeQuery);

    roleCount = hasDemands ? 3 : 2;
    for (String entry : entries) {
      String[] parts = entry.strip().split("\\s*=\\s*", 2);
      int index = ROLE_NAMES.indexOf(parts[0].equals("target") ? "vertex" : parts[0]);
      if (parts.length < 2
          || index < 0
          || index >= roleCount
          || namesByRole.put(ROLES.get(index), parts[1]) != null) {
        throw createError(
            "--columns needs ROLE=NAME entries with distinct roles out of %s, but has %s"
                .formatted(String.join(", ", ROLE_NAMES.subList(0, roleCount)), quoteText(entry)));
      }
    }
  }

  @Override
  public boolean recognizesNames(List<String> names) {
    return !findCandidates(names, 0).isEmpty() && !findCandidates(names, 1).isEmpty();
  }

  /** A role's own name precedes its synonyms. */
  private List<Integer> findCandidates(List<String> header, int roleIndex) {
    ColumnRole role = ROLES.get(roleIndex);
    String listedName = namesByRole.get(role);
    List<Integer> named =
        ColumnNames.findColumns(
            header, listedName == null ? ROLE_NAMES.get(roleIndex) : listedName);
    if (listedName != null || !named.isEmpty()) {
      return named;
    }
    return ColumnNames.filterColumns(
        header,
        name ->
            ColumnNames.matchesName(SYNONYMS.get(roleIndex), name)
                || (role != ColumnRole.WEIGHT && ColumnNames.findRole(name) == role));
  }

  @Override
  public TableRoles resolveRoles(Table table) {
    List<String> header = table.getHeader();
    if (header.isEmpty()) {
      if (table.getColumnCount() != roleCount || !namesByRole.isEmpty()) {
        throw new InvalidRowException(
            "the file has %d column(s) and no header; add a header with the names %s"
                .formatted(
                    table.getColumnCount(), String.join(",", ROLE_NAMES.subList(0, roleCount))));
      }
      return new TableRoles(ROLES.subList(0, roleCount), Map.of());
    }
    List<ColumnRole> roles =
        new ArrayList<>(Collections.nCopies(header.size(), ColumnRole.IGNORED));
    for (int roleIndex = 0; roleIndex < roleCount; roleIndex++) {
      List<Integer> candidates = findCandidates(header, roleIndex);
      if (candidates.size() != 1 || roles.get(candidates.getFirst()) != ColumnRole.IGNORED) {
        throw new InvalidRowException(
            "%s has %s column for the %s; name it with --columns %3$s=NAME"
                .formatted(
                    ColumnOption.describeHeader(header),
                    candidates.size() > 1 ? "more than one" : "no",
                    ROLE_NAMES.get(roleIndex)));
      }
      roles.set(candidates.getFirst(), ROLES.get(roleIndex));
    }
    return new TableRoles(roles, Map.of());
  }
}
