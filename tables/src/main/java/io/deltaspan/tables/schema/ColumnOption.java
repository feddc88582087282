package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.schema.ColumnRole.IGNORED;
import static io.deltaspan.tables.schema.ColumnRole.REVERSE_WEIGHT;
import static io.deltaspan.tables.schema.ColumnRole.SOURCE;
import static io.deltaspan.tables.schema.ColumnRole.TARGET;
import static io.deltaspan.tables.schema.ColumnRole.WEIGHT;
import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.tables.values.InvalidRowException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entries of {@code --columns}: an ordered list of names or roles, and ROLE=NAME entries. */
public final class ColumnOption {
  public static final String DEFAULT_NAME = "--columns";
  static final String SKIP = "-";
  static final String ROW_NAMES_ENTRY = "(?i)row_names=(true|false)";

  private final String optionName;
  private final TableKind kind;
  private final String description;
  private final List<ColumnRole> requiredRoles;
  private final List<String> ordered = new ArrayList<>();
  private final Map<ColumnRole, String> namesByRole = new EnumMap<>(ColumnRole.class);
  private final Set<ColumnRole> disabledRoles = EnumSet.noneOf(ColumnRole.class);
  private @Nullable Boolean rowNames;

  /** Checks the syntax of {@code entries}, the values of the option {@code optionName}. */
  ColumnOption(
      String optionName, TableKind kind, List<String> entries, List<ColumnRole> requiredRoles) {
    this.optionName = optionName;
    this.kind = kind;
    this.requiredRoles = requiredRoles;
    description = optionName + " " + quoteText(String.join(",", entries));
    entries.forEach(entry -> addEntry(entry.strip()));
    if (isOrdered() && ordered.size() < requiredRoles.size()) {
      throw createError("needs a source, a target and a weight, unless --default-weight is given");
    }
    if (requiredRoles.stream().anyMatch(disabledRoles::contains)) {
      throw createError("needs a source and a target, and weight=- needs --default-weight");
    }
  }

  private void addEntry(String entry) {
    String[] parts = entry.split("\\s*=\\s*", 2);
    if (parts.length == 1) {
      ordered.add(entry);
    } else if (entry.matches(ROW_NAMES_ENTRY)) {
      rowNames = Boolean.parseBoolean(parts[1]);
    } else {
      ColumnRole role = ColumnNames.findRole(parts[0]);
      if (role == IGNORED || isAssigned(role)) {
        throw createError(
            "needs ROLE=NAME entries with distinct roles out of source, target, weight, edge_id, reverse_weight and direction");
      } else if (parts[1].equals(SKIP)) {
        disabledRoles.add(role);
      } else {
        namesByRole.put(role, parts[1]);
      }
    }
  }

  /** Returns the option by which the command line describes this table, such as --columns. */
  public String getName() {
    return optionName;
  }

  /** Returns the advice to name the required columns. */
  String describeNaming() {
    return describeNaming(optionName, kind);
  }

  static String describeNaming(String optionName, TableKind kind) {
    return kind.defaultRoles().stream()
        .map(role -> kind.getLabel(role) + "=NAME")
        .collect(Collectors.joining(",", "name the columns with " + optionName + " ", ""));
  }

  /** Returns the error for a role that each of the columns {@code candidates} could have. */
  String describeCandidates(
      List<String> header, List<Integer> candidates, String label, String entries) {
    return "each of the columns %s could be the %s; choose one with %s %s"
        .formatted(ColumnNames.quoteNames(header, candidates), label, optionName, entries);
  }

  public boolean isOrdered() {
    return !ordered.isEmpty();
  }

  /** Returns whether the option has a ROLE=NAME or ROLE=- entry for {@code role}. */
  public boolean isAssigned(ColumnRole role) {
    return namesByRole.containsKey(role) || disabledRoles.contains(role);
  }

  Map<ColumnRole, String> getNamesByRole() {
    return namesByRole;
  }

  Set<ColumnRole> getDisabledRoles() {
    return disabledRoles;
  }

  /** Returns the value of the entry row_names, which says whether rows start with their name. */
  Optional<Boolean> getRowNames() {
    return Optional.ofNullable(rowNames);
  }

  /** Returns the column names and ordered roles that the option lists. */
  List<String> listNames() {
    return Stream.concat(ordered.stream(), namesByRole.values().stream()).toList();
  }

  /** Returns the roles that the ordered entries mean by themselves. */
  List<ColumnRole> getOrderedRoles() {
    return ColumnNames.findRoles(ordered);
  }

  /** Returns whether the ordered entries are the names of roles, and so describe any file. */
  boolean listsRoles() {
    return isOrdered()
        && ordered.stream()
            .allMatch(
                entry -> entry.equals(SKIP) || entry.equals(ColumnNames.findRole(entry).getName()));
  }

  boolean skipsColumn(int index) {
    return index < ordered.size() && ordered.get(index).equals(SKIP);
  }

  /** Returns the role that the ordered entries give to each column. */
  List<ColumnRole> resolveOrder(List<String> header, int columnCount) {
    Optional<String> missing =
        ordered.stream()
            .filter(entry -> ColumnNames.findColumns(header, entry).isEmpty())
            .findFirst();
    if (missing.isEmpty()) {
      return resolveByName(header);
    }
    List<ColumnRole> roles = new ArrayList<>(getOrderedRoles());
    boolean contradicted =
        hasMisplacedEntry(header)
            || (header.size() > roles.size()
                && !isConsistent(ColumnNames.findRoles(header), roles));
    if (!header.isEmpty() && (!isComplete(roles) || contradicted)) {
      throw new InvalidRowException(
          describeHeader(header)
              + " has no column "
              + quoteText(missing.get())
              + "; "
              + describeNaming());
    }
    if (!isComplete(roles)) {
      throw new InvalidRowException(
          "the file has no header, so "
              + description
              + " must list source, target and weight once each");
    }
    if (roles.size() > columnCount) {
      throw new InvalidRowException(
          description + " lists " + roles.size() + " columns, but the file has " + columnCount);
    }
    roles.addAll(Collections.nCopies(columnCount - roles.size(), IGNORED));
    return roles;
  }

  /** Resolves entries that are all header names: by their meaning if complete, else by order. */
  private List<ColumnRole> resolveByName(List<String> header) {
    List<ColumnRole> meanings = getOrderedRoles();
    List<ColumnRole> positional =
        ordered.size() <= TableKind.EDGES.defaultRoles().size()
            ? TableKind.EDGES.defaultRoles().subList(0, ordered.size())
            : List.of(EDGE_ID, SOURCE, TARGET, WEIGHT);
    // With an optional weight, from,to,toll is complete by meaning, yet its last entry is a weight.
    if (isComplete(meanings) && (meanings.contains(WEIGHT) || !meanings.contains(IGNORED))) {
      if (meanings.indexOf(TARGET) < meanings.indexOf(SOURCE) && hasMisplacedEntry(header)) {
        throw new InvalidRowException(
            description + " may or may not swap source and target" + "; " + describeNaming());
      }
    } else if (ordered.size() == positional.size() && isConsistent(meanings, positional)) {
      meanings = positional;
    } else {
      throw new InvalidRowException(
          description
              + " is not in the order [edge_id,]source,target,weight"
              + "; "
              + describeNaming());
    }
    List<ColumnRole> roles = new ArrayList<>(Collections.nCopies(header.size(), IGNORED));
    for (int i = 0; i < ordered.size(); i++) {
      assignRole(roles, header, ordered.get(i), meanings.get(i));
    }
    return roles;
  }

  /** Returns whether the header has an ordered entry at another index. */
  private boolean hasMisplacedEntry(List<String> header) {
    return IntStream.range(0, ordered.size())
        .anyMatch(
            i -> {
              List<Integer> indexes = ColumnNames.findColumns(header, ordered.get(i));
              return !indexes.isEmpty() && !indexes.contains(i);
            });
  }

  /** Returns whether {@code roles} has the required roles, and none twice. */
  private boolean isComplete(List<ColumnRole> roles) {
    return roles.containsAll(requiredRoles)
        && roles.stream()
            .allMatch(role -> role == IGNORED || Collections.frequency(roles, role) == 1);
  }

  /** Returns whether no index has a meaning that contradicts its role. */
  private static boolean isConsistent(List<ColumnRole> meanings, List<ColumnRole> roles) {
    return IntStream.range(0, roles.size())
        .allMatch(
            i ->
                meanings.get(i) == IGNORED
                    || roles.get(i) == IGNORED
                    || meanings.get(i) == roles.get(i)
                    || (meanings.get(i) == REVERSE_WEIGHT && roles.get(i) == WEIGHT));
  }

  /** Gives {@code role} to the column called {@code name}. */
  static void assignRole(
      List<ColumnRole> roles, List<String> header, String name, ColumnRole role) {
    List<Integer> indexes = ColumnNames.findColumns(header, name);
    if (indexes.isEmpty()) {
      throw new InvalidRowException(describeHeader(header) + " has no column " + quoteText(name));
    }
    if (indexes.size() > 1 || roles.get(indexes.getFirst()) != IGNORED) {
      throw new InvalidRowException("the column name " + quoteText(name) + " is used twice");
    }
    roles.set(indexes.getFirst(), role);
  }

  static String describeHeader(List<String> header) {
    return "the header " + quoteText(String.join(",", header));
  }

  private DeltaspanException createError(String cause) {
    return InvalidRowException.createError(description + " " + cause);
  }
}
