package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.IGNORED;
import static io.deltaspan.tables.schema.ColumnRole.SOURCE;
import static io.deltaspan.tables.schema.ColumnRole.TARGET;
import static io.deltaspan.tables.schema.ColumnRole.WEIGHT;
import static io.deltaspan.tables.values.InvalidRowException.createError;
import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.NumberParser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the columns of pairs, demands, vertices and points. Each field takes the column that the
 * option names, or else the only one whose name means it.
 */
public final class NamedColumnResolver extends ColumnResolver {
  private static final Pattern DEPOT = Pattern.compile("depot(id)?");
  private static final Pattern CUSTOMER = Pattern.compile("customer(id)?");
  private static final Pattern VERTEX = Pattern.compile("(vertex|node)(id)?");
  private static final Pattern LOCATED_VERTEX = Pattern.compile("(vertex|node)(id)?|(osm)?id");
  private static final Pattern DEMAND =
      Pattern.compile("demand|flow|trips|volume|quantity|tons|tonnes|weight");

  /** The names of endpoints that say which is the job's source, and not where a route starts. */
  private static final Pattern JOB_ENDPOINT = Pattern.compile("(source|target)(node|vertex)?(id)?");

  private static final Map<String, String> AXIS_NAMES =
      Map.of("longitude", "longitude|lon|lng|long|x|x_coord", "latitude", "latitude|lat|y|y_coord");

  /** The parsed option: either ROLE=NAME entries, or the roles in the order of the columns. */
  private record Entries(Map<String, String> namesByLabel, List<String> commonEntries) {}

  private final Map<String, String> namesByLabel;
  private final boolean isInbound;

  private NamedColumnResolver(
      TableKind kind,
      String optionName,
      Entries entries,
      ValueOptions values,
      boolean isInbound,
      BooleanSupplier idTypeQuery) {
    super(
        kind,
        optionName,
        entries.commonEntries(),
        kind.hasCoordinates() ? values.withAttributes(listAxes(entries)) : values,
        idTypeQuery);
    namesByLabel = entries.namesByLabel();
    this.isInbound = isInbound;
  }

  /**
   * Checks the syntax of {@code entries}, the values of the option for this {@code kind}.
   *
   * @param isInbound whether the routes of the pairs lead from the vertex to the source
   * @param idTypeQuery whether the snapshot has text ids; called at most once, if that matters
   */
  public static NamedColumnResolver create(
      TableKind kind,
      @Nullable List<String> entries,
      ValueOptions values,
      boolean isInbound,
      BooleanSupplier idTypeQuery) {
    String optionName = kind == TableKind.VERTICES ? "--vertex-columns" : ColumnOption.DEFAULT_NAME;
    return new NamedColumnResolver(
        kind,
        optionName,
        parseEntries(kind, optionName, Objects.requireNonNullElse(entries, List.of())),
        values,
        isInbound,
        idTypeQuery);
  }

  private static AttributeColumns listAxes(Entries entries) {
    return new AttributeColumns(
        AttributeColumns.AXES.stream()
            .map(axis -> entries.namesByLabel().getOrDefault(axis, AXIS_NAMES.get(axis)))
            .toList(),
        true);
  }

  private static List<String> listLabels(TableKind kind) {
    return Stream.concat(
            kind.defaultRoles().stream().map(kind::getLabel),
            kind.hasCoordinates() ? AttributeColumns.AXES.stream() : Stream.of())
        .toList();
  }

  /** Returns the role of the field {@code label}; a coordinate has none. */
  private static ColumnRole findRole(TableKind kind, String label) {
    return kind.defaultRoles().stream()
        .filter(role -> kind.getLabel(role).equals(label))
        .findAny()
        .orElse(IGNORED);
  }

  private static Entries parseEntries(TableKind kind, String optionName, List<String> entries) {
    List<String> labels = listLabels(kind);
    Map<String, String> namesByLabel = new HashMap<>();
    List<String> commonEntries = new ArrayList<>();
    List<String> orderedLabels = new ArrayList<>();
    for (String entry : entries) {
      String text = String.valueOf(entry).strip();
      String[] parts = text.split("\\s*=\\s*", 2);
      String label = parts[0].equals(TARGET.getName()) ? "vertex" : parts[0];
      boolean mayBeOrdered = parts.length == 1 && kind.acceptsOrderedRoles();
      if (text.matches(ColumnOption.ROW_NAMES_ENTRY)) {
        commonEntries.add(text);
      } else if (mayBeOrdered && (labels.contains(label) || label.equals(ColumnOption.SKIP))) {
        orderedLabels.add(label);
        commonEntries.add(labels.contains(label) ? findRole(kind, label).getName() : label);
      } else if (parts.length == 1
          || !labels.contains(label)
          || namesByLabel.put(label, parts[1]) != null) {
        throw createError(
            "%s needs ROLE=NAME entries with distinct roles out of %s, but has %s"
                .formatted(optionName, String.join(", ", labels), quoteText(text)));
      }
    }
    if (!orderedLabels.isEmpty()
        && (!namesByLabel.isEmpty()
            || labels.stream()
                .anyMatch(label -> Collections.frequency(orderedLabels, label) != 1))) {
      throw createError(
          "%s needs either ROLE=NAME entries, or each of %s once in the order of the columns"
              .formatted(optionName, String.join(", ", labels)));
    }
    return new Entries(namesByLabel, commonEntries);
  }

  @Override
  ColumnRole findMeaning(String name) {
    if (getKind().hasCoordinates()) {
      return ColumnNames.matchesName(LOCATED_VERTEX, name) ? SOURCE : IGNORED;
    } else if (ColumnNames.matchesName(DEPOT, name)) {
      return SOURCE;
    } else if (ColumnNames.matchesName(VERTEX, name) || ColumnNames.matchesName(CUSTOMER, name)) {
      return TARGET;
    } else if (ColumnNames.matchesName(DEMAND, name)) {
      return WEIGHT;
    }
    ColumnRole role = ColumnNames.findRole(name);
    return role == SOURCE || role == TARGET ? role : IGNORED;
  }

  private List<Integer> findCandidates(List<String> header, String label) {
    String name = namesByLabel.getOrDefault(label, AXIS_NAMES.get(label));
    ColumnRole role = findRole(getKind(), label);
    return name != null
        ? ColumnNames.findColumns(header, name)
        : ColumnNames.filterColumns(header, each -> findMeaning(each) == role);
  }

  @Override
  boolean recognizesHeader(HeadRecord record, boolean isFirst) {
    return !(record.countNumbers() > 0 && getOption().listsRoles())
        && recognizesNames(record.fields());
  }

  @Override
  public boolean recognizesNames(List<String> names) {
    TableKind kind = getKind();
    return names.size() > 1
        && (kind.hasCoordinates()
                ? AttributeColumns.AXES.stream()
                : kind.listKeyRoles().stream().map(kind::getLabel))
            .noneMatch(label -> findCandidates(names, label).isEmpty());
  }

  /** If a header of unknown names is read as a pair, its names are reported as unknown ids. */
  @Override
  boolean mayBeTextRow(HeadRecord record) {
    return super.mayBeTextRow(record)
        || (getKind() == TableKind.PAIRS
            && namesByLabel.isEmpty()
            && record.countColumns() == 2
            && record.fields().stream().allMatch(name -> findMeaning(name) == IGNORED)
            && hasTextIds());
  }

  @Override
  public TableRoles resolveRoles(Table table) {
    List<String> header = table.getHeader();
    List<ColumnRole> roles = new ArrayList<>(Collections.nCopies(table.getColumnCount(), IGNORED));
    if (getOption().isOrdered() || header.isEmpty()) {
      List<ColumnRole> order = selectOrder(table);
      IntStream.range(0, order.size()).forEach(index -> roles.set(index, order.get(index)));
      return new TableRoles(roles, Map.of());
    }
    Map<String, Integer> columnsByLabel = new LinkedHashMap<>();
    // The columns that the option names are no candidates for the other fields.
    for (String label :
        listLabels(getKind()).stream()
            .sorted(Comparator.comparing(each -> !namesByLabel.containsKey(each)))
            .toList()) {
      int column = selectColumn(table, label, columnsByLabel);
      columnsByLabel.put(label, column);
      roles.set(column, findRole(getKind(), label));
    }
    refuseTravelNames(header, roles);
    refuseOwnKeys(table, roles, columnsByLabel.values());
    return new TableRoles(roles, Map.of());
  }

  /** Returns the roles of the first columns, by the option or else by their positions. */
  private List<ColumnRole> selectOrder(Table table) {
    TableKind kind = getKind();
    List<String> header = table.getHeader();
    boolean isListed = getOption().isOrdered();
    List<ColumnRole> order = isListed ? getOption().getOrderedRoles() : kind.defaultRoles();
    int columnCount = table.getColumnCount();
    // Empty fields after the last role come from a separator at the end of the row.
    boolean hasOtherValues =
        IntStream.range(order.size(), columnCount)
            .anyMatch(index -> !table.readFirstValue(index).equals(Optional.of("")));
    if (!isListed
        && (kind.needsHeader()
            || !namesByLabel.isEmpty()
            || hasOtherValues
            || columnCount < order.size())) {
      throw new InvalidRowException(
          "the file has %d column(s) and no header; add a header with the names %s%s"
              .formatted(
                  columnCount,
                  String.join(",", listLabels(kind)),
                  kind.acceptsOrderedRoles() && columnCount >= order.size()
                      ? ", or list the roles in order, as in --columns " + kind.formatOrder(order)
                      : ""));
    }
    if (order.size() > columnCount) {
      throw new InvalidRowException(
          "--columns lists %d columns, but the file has %d".formatted(order.size(), columnCount));
    }
    for (int index = 0; index < Math.min(header.size(), order.size()); index++) {
      if (contradictsRole(header.get(index), order.get(index))) {
        throw new InvalidRowException(
            "--columns lists the column %s as the %s, but its name has another meaning; %s"
                .formatted(
                    quoteText(header.get(index)),
                    kind.getLabel(order.get(index)),
                    getOption().describeNaming()));
      }
    }
    return order;
  }

  /** Returns the columns that may hold the field {@code label}, beside the {@code usedColumns}. */
  private List<Integer> listCandidates(Table table, String label, Collection<Integer> usedColumns) {
    List<String> header = table.getHeader();
    List<Integer> matches = findCandidates(header, label);
    // The parsers find a coordinate by its name, even in a column that another field has.
    List<Integer> candidates =
        matches.size() > 1 && AXIS_NAMES.containsKey(label)
            ? matches
            : matches.stream().filter(index -> !usedColumns.contains(index)).toList();
    if (getKind() == TableKind.VERTICES
        && AXIS_NAMES.containsKey(label)
        && !namesByLabel.containsKey(label)
        && !candidates.isEmpty()) {
      // Beside lon, a column new_lon may hold the values to store.
      List<String> bareNames = header.stream().map(ColumnNames::stripUpdateMarker).toList();
      return Stream.concat(candidates.stream(), findCandidates(bareNames, label).stream())
          .distinct()
          .toList();
    }
    List<Integer> ownColumns = ColumnNames.findColumns(header, label);
    if (getKind().hasCoordinates()
        || ownColumns.size() != 1
        || !candidates.containsAll(ownColumns)) {
      return candidates;
    }
    // As in a list, the customer beside a vertex is the table's own key.
    return candidates.stream()
        .filter(
            index ->
                ownColumns.contains(index)
                    || (!ColumnNames.matchesName(CUSTOMER, header.get(index))
                        && mayFitRole(table, index, findRole(getKind(), label))))
        .toList();
  }

  private int selectColumn(Table table, String label, Map<String, Integer> columnsByLabel) {
    List<String> header = table.getHeader();
    List<Integer> candidates = listCandidates(table, label, columnsByLabel.values());
    if (candidates.size() == 1) {
      return candidates.getFirst();
    }
    String entries =
        listLabels(getKind()).stream()
            .filter(
                each ->
                    !columnsByLabel.containsKey(each)
                        && listCandidates(table, each, columnsByLabel.values()).size() != 1)
            .map(each -> each + "=NAME")
            .collect(Collectors.joining(","));
    if (!candidates.isEmpty()) {
      throw new InvalidRowException(
          getOption().describeCandidates(header, candidates, label, entries));
    }
    String name = namesByLabel.get(label);
    throw new InvalidRowException(
        "%s has no %scolumn %sfor the %s; name it with %s %s"
            .formatted(
                ColumnOption.describeHeader(header),
                findCandidates(header, label).isEmpty() ? "" : "unused ",
                name == null ? "" : quoteText(name) + " ",
                label,
                getOption().getName(),
                entries));
  }

  private boolean isNamedByOption(ColumnRole role) {
    return namesByLabel.containsKey(getKind().getLabel(role));
  }

  /** In an inbound run, the origin of a trip is the vertex, and its destination is the source. */
  private void refuseTravelNames(List<String> header, List<ColumnRole> roles) {
    for (ColumnRole role : isInbound ? getKind().listKeyRoles() : List.<ColumnRole>of()) {
      String name = header.get(roles.indexOf(role));
      if (!isNamedByOption(role)
          && ColumnNames.findRole(name) == role
          && !ColumnNames.matchesName(JOB_ENDPOINT, name)) {
        throw new InvalidRowException(
            "the run is inbound, so its routes lead from the vertex to the source, and the column %s could be either; for trips from %s to %s, pass --columns source=%3$s,vertex=%2$s, or else source=%2$s,vertex=%3$s"
                .formatted(
                    quoteText(name),
                    header.get(roles.indexOf(SOURCE)),
                    header.get(roles.indexOf(TARGET))));
      }
    }
  }

  /**
   * Throws if a column such as customer or id may hold the table's own keys, because another column
   * is named like a vertex or has a location.
   */
  private void refuseOwnKeys(Table table, List<ColumnRole> roles, Collection<Integer> usedColumns) {
    TableKind kind = getKind();
    List<String> header = table.getHeader();
    List<ColumnRole> uncertainRoles =
        kind.listKeyRoles().stream()
            .filter(
                role ->
                    !isNamedByOption(role)
                        && !ColumnNames.matchesName(
                            ColumnNames.POSSIBLE_VERTEX, header.get(roles.indexOf(role))))
            .toList();
    if (uncertainRoles.isEmpty()
        || kind.listKeyRoles().stream()
            .allMatch(
                role -> header.get(roles.indexOf(role)).equalsIgnoreCase(kind.getLabel(role)))) {
      return;
    }
    // Unlike a number, a code such as NLRTM is not a vertex by chance.
    boolean mayBeLocated =
        kind.hasRole(TARGET)
            && uncertainRoles.size() == kind.listKeyRoles().size()
            && table
                .readFirstValue(roles.indexOf(TARGET))
                .map(NumberParser::isNumeric)
                .orElse(true);
    List<Integer> evidence =
        IntStream.range(0, header.size())
            .filter(index -> !usedColumns.contains(index))
            .filter(
                index ->
                    ColumnNames.matchesName(ColumnNames.POSSIBLE_VERTEX, header.get(index))
                        ? mayFitRole(table, index, SOURCE)
                        : mayBeLocated && ColumnNames.namesLocation(header.get(index), header))
            .boxed()
            .toList();
    if (!evidence.isEmpty()) {
      throw new InvalidRowException(
          "beside %s, the column(s) %s may hold the table's own keys instead of vertex ids; name the columns of the vertex ids with %s %s"
              .formatted(
                  ColumnNames.quoteNames(header, evidence),
                  ColumnNames.quoteNames(
                      header, uncertainRoles.stream().map(roles::indexOf).toList()),
                  getOption().getName(),
                  uncertainRoles.stream()
                      .map(role -> kind.getLabel(role) + "=NAME")
                      .collect(Collectors.joining(","))));
    }
  }
}
