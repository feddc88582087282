package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.edges.ColumnRole.IGNORED;
import static io.deltaspan.tables.edges.ColumnRole.SOURCE;
import static io.deltaspan.tables.edges.ColumnRole.TARGET;
import static io.deltaspan.tables.edges.ColumnRole.WEIGHT;
import static io.deltaspan.tables.edges.InvalidRowException.quoteText;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assigns a role to each column, from a file's header and the {@code --columns} option. */
public final class ColumnResolver {
  static final List<ColumnRole> DEFAULT_ROLES = List.of(SOURCE, TARGET, WEIGHT);
  private static final List<ColumnRole> ALL_ROLES = List.of(EDGE_ID, SOURCE, TARGET, WEIGHT);
  private static final String NAME_HINT =
      "; name the columns with --columns source=NAME,target=NAME,weight=NAME";

  private final List<String> entries;
  private final Map<ColumnRole, String> namesByRole = new LinkedHashMap<>();

  private final boolean weightOptional;

  public ColumnResolver(@Nullable List<String> columns) {
    this(columns, false);
  }

  /** Checks the syntax of {@code columns}, the entries of the option, if it was given. */
  public ColumnResolver(@Nullable List<String> columns, boolean weightOptional) {
    this.weightOptional = weightOptional;
    entries = columns == null ? List.of() : columns.stream().map(String::strip).toList();
    if (entries.stream().anyMatch(entry -> entry.contains("="))) {
      entries.forEach(this::addAssignment);
    } else if (!entries.isEmpty() && entries.size() < DEFAULT_ROLES.size()) {
      throw createOptionError("needs a source, a target and a weight");
    }
  }

  boolean isOptionGiven() {
    return !entries.isEmpty();
  }

  /** Returns whether the names in {@code fields} identify a source, a target and a weight. */
  boolean recognizesHeader(List<String> fields) {
    if (hasRequiredRoles(findRolesBySynonym(fields))) {
      return true;
    }
    Collection<String> names = namesByRole.isEmpty() ? entries : namesByRole.values();
    return isOptionGiven() && names.stream().allMatch(name -> findColumn(fields, name) >= 0);
  }

  /** Returns whether the roles follow the option's order alone, so {@code header} may be a row. */
  boolean isPositional(List<String> header) {
    return isOptionGiven() && namesByRole.isEmpty() && !recognizesHeader(header);
  }

  /** Returns the role of each column; {@code header} is empty if the file has none. */
  List<ColumnRole> resolveRoles(List<String> header, int fieldCount) {
    if (!isOptionGiven()) {
      return header.isEmpty() ? getDefaultRoles(fieldCount) : resolveByHeader(header, Map.of());
    }
    if (!namesByRole.isEmpty()) {
      if (header.isEmpty()) {
        throw new InvalidRowException(
            "--columns names columns, but the file has no header; list them in order, as in --columns edge_id,source,target,weight");
      }
      return resolveByHeader(header, namesByRole);
    }
    boolean byName = entries.stream().allMatch(entry -> findColumn(header, entry) >= 0);
    return byName ? resolveByName(header) : resolveInOrder(header, fieldCount);
  }

  /** Returns a note on the named columns without a role, unless the user selected the columns. */
  Optional<String> describeIgnored(String fileName, List<String> header, List<ColumnRole> roles) {
    String ignored =
        IntStream.range(0, header.size())
            .filter(i -> roles.get(i) == IGNORED && !header.get(i).isEmpty())
            .mapToObj(header::get)
            .collect(Collectors.joining(","));
    return ignored.isEmpty() || isOptionGiven()
        ? Optional.empty()
        : Optional.of(fileName + ": ignored the column(s) " + quoteText(ignored));
  }

  private void addAssignment(String entry) {
    String[] parts = entry.split("=", 2);
    ColumnRole role = ColumnRole.findBySynonym(parts[0]);
    if (parts.length < 2 || role == IGNORED || namesByRole.put(role, parts[1]) != null) {
      throw createOptionError(
          "needs ROLE=NAME entries with distinct roles out of source, target, weight, edge_id, reverse_weight and direction");
    }
  }

  private DeltaspanException createOptionError(String cause) {
    return new DeltaspanException(ErrorCode.INVALID_INPUT, describeOption() + " " + cause);
  }

  private String describeOption() {
    return "--columns " + quoteText(String.join(",", entries));
  }

  private static List<ColumnRole> getDefaultRoles(int fieldCount) {
    if (fieldCount > DEFAULT_ROLES.size()) {
      throw new InvalidRowException(
          "the file has "
              + fieldCount
              + " columns and no header; list them in order, as in --columns edge_id,source,target,weight");
    }
    return DEFAULT_ROLES;
  }

  /** Takes the columns that {@code names} assigns, and finds the other roles by their synonyms. */
  private List<ColumnRole> resolveByHeader(List<String> header, Map<ColumnRole, String> names) {
    List<ColumnRole> roles = new ArrayList<>(Collections.nCopies(header.size(), IGNORED));
    names.forEach((role, name) -> assignRole(roles, header, name, role));
    // An option that names all required columns selects exactly those.
    for (ColumnRole role : hasRequiredRoles(roles) ? List.<ColumnRole>of() : ALL_ROLES) {
      if (roles.contains(role)) {
        continue;
      }
      List<String> candidates =
          IntStream.range(0, header.size())
              .filter(
                  i -> roles.get(i) == IGNORED && ColumnRole.findBySynonym(header.get(i)) == role)
              .mapToObj(header::get)
              .toList();
      if (findColumn(candidates, role.getName()) >= 0) {
        assignRole(roles, header, role.getName(), role);
      } else if (candidates.size() == 1) {
        assignRole(roles, header, candidates.getFirst(), role);
      } else if (candidates.size() > 1) {
        throw new InvalidRowException(
            "each of the columns "
                + quoteText(String.join(",", candidates))
                + " could be the "
                + role.getName()
                + "; choose one with --columns "
                + role.getName()
                + "=NAME");
      } else if (role != EDGE_ID && !(role == WEIGHT && weightOptional)) {
        throw new InvalidRowException(
            describeHeader(header) + " has no " + role.getName() + " column" + NAME_HINT);
      }
    }
    return roles;
  }

  /**
   * Resolves entries that are all header names: by their meaning if they have one, else by order.
   */
  private List<ColumnRole> resolveByName(List<String> header) {
    List<ColumnRole> meanings = findRolesBySynonym(entries);
    List<ColumnRole> positional =
        entries.size() == DEFAULT_ROLES.size() ? DEFAULT_ROLES : ALL_ROLES;
    if (hasRequiredRoles(meanings) && !hasDuplicateRole(meanings)) {
      boolean reversed = meanings.indexOf(TARGET) < meanings.indexOf(SOURCE);
      if (reversed && findMisplacedEntry(header).isPresent()) {
        throw new InvalidRowException(
            describeOption() + " may or may not swap source and target" + NAME_HINT);
      }
    } else if (entries.size() == positional.size() && isConsistent(meanings, positional)) {
      meanings = positional;
    } else {
      throw new InvalidRowException(
          describeOption() + " is not in the order [edge_id,]source,target,weight" + NAME_HINT);
    }
    List<ColumnRole> roles = new ArrayList<>(Collections.nCopies(header.size(), IGNORED));
    for (int i = 0; i < entries.size(); i++) {
      assignRole(roles, header, entries.get(i), meanings.get(i));
    }
    return roles;
  }

  private List<ColumnRole> resolveInOrder(List<String> header, int fieldCount) {
    List<ColumnRole> roles = findRolesBySynonym(entries);
    boolean valid = hasRequiredRoles(roles) && !hasDuplicateRole(roles);
    boolean contradicted =
        findMisplacedEntry(header).isPresent()
            || (header.size() > roles.size() && !isConsistent(findRolesBySynonym(header), roles));
    if (!header.isEmpty() && (!valid || contradicted)) {
      String missing =
          entries.stream().filter(entry -> findColumn(header, entry) < 0).findFirst().orElseThrow();
      throw new InvalidRowException(
          describeHeader(header) + " has no column " + quoteText(missing) + NAME_HINT);
    }
    if (!valid) {
      throw new InvalidRowException(
          "the file has no header, so "
              + describeOption()
              + " must list source, target and weight once each");
    }
    if (roles.size() > fieldCount) {
      throw new InvalidRowException(
          describeOption() + " lists " + roles.size() + " columns, but the file has " + fieldCount);
    }
    roles.addAll(Collections.nCopies(fieldCount - roles.size(), IGNORED));
    return roles;
  }

  /** Finds an entry that the header has at another index. */
  private Optional<String> findMisplacedEntry(List<String> header) {
    return IntStream.range(0, entries.size())
        .filter(
            i -> findColumn(header, entries.get(i)) >= 0 && findColumn(header, entries.get(i)) != i)
        .mapToObj(entries::get)
        .findFirst();
  }

  /** Returns whether no index has a meaning that differs from its role. */
  private static boolean isConsistent(List<ColumnRole> meanings, List<ColumnRole> roles) {
    return IntStream.range(0, roles.size())
        .allMatch(
            i ->
                meanings.get(i) == IGNORED
                    || roles.get(i) == IGNORED
                    || meanings.get(i) == roles.get(i));
  }

  private static void assignRole(
      List<ColumnRole> roles, List<String> header, String name, ColumnRole role) {
    int index = findColumn(header, name);
    if (index < 0) {
      throw new InvalidRowException(describeHeader(header) + " has no column " + quoteText(name));
    }
    if (roles.get(index) != IGNORED
        || findColumn(header.subList(index + 1, header.size()), name) >= 0) {
      throw new InvalidRowException("the column name " + quoteText(name) + " is used twice");
    }
    roles.set(index, role);
  }

  private static int findColumn(List<String> header, String name) {
    String normalized = ColumnRole.normalizeName(name);
    return normalized.isEmpty()
        ? -1
        : header.stream().map(ColumnRole::normalizeName).toList().indexOf(normalized);
  }

  private static List<ColumnRole> findRolesBySynonym(List<String> names) {
    return names.stream()
        .map(ColumnRole::findBySynonym)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static boolean hasRequiredRoles(List<ColumnRole> roles) {
    return roles.containsAll(DEFAULT_ROLES);
  }

  private static boolean hasDuplicateRole(List<ColumnRole> roles) {
    return ALL_ROLES.stream().anyMatch(role -> Collections.frequency(roles, role) > 1);
  }

  private static String describeHeader(List<String> header) {
    return "the header " + quoteText(String.join(",", header));
  }
}
