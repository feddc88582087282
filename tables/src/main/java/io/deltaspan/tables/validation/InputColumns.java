package io.deltaspan.tables.validation;

import static io.deltaspan.tables.values.InvalidRowException.createError;
import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.BaseColumns;
import io.deltaspan.tables.schema.ColumnNames;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.ExportHeader;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.FileLayout.Dialect;
import io.deltaspan.tables.schema.PartitionColumns;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.validation.ParsedTable.Part;
import io.deltaspan.tables.values.InvalidRowException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The columns of the files of a table. Equal on all workers. */
public final class InputColumns {
  /** Bounds the note, which is stored with the snapshot; PostgreSQL allows 1,600 columns. */
  private static final int MAX_LISTED_NAME_COUNT = 2000;

  /** The first part with rows of each distinct set of columns. */
  private final List<Part> parts = new ArrayList<>();

  /** The same of the parts that have a header, which may be all that such a file has. */
  private final List<Part> partsWithHeader = new ArrayList<>();

  private final List<String> fileNames;

  public InputColumns(List<Part> allParts) {
    fileNames = allParts.stream().filter(Part::hasRows).map(Part::name).toList();
    Set<List<Object>> shapes = new HashSet<>();
    for (Part part : allParts) {
      FileLayout layout = part.layout();
      if (shapes.add(
          List.of(
              layout.dialect(),
              layout.separator(),
              layout.roles(),
              layout.header(),
              part.layout().hasOwnHeader(),
              part.hasRows()))) {
        if (part.hasRows()) {
          parts.add(part);
        }
        if (part.layout().hasOwnHeader()) {
          partsWithHeader.add(part);
        }
      }
    }
  }

  public boolean areExports() {
    return parts.stream().map(Part::layout).allMatch(ExportHeader::isExport);
  }

  public boolean hasLayout(Predicate<FileLayout> condition) {
    return parts.stream().map(Part::layout).anyMatch(condition);
  }

  public boolean hasEdgeIds() {
    return findPart(part -> part.layout().hasEdgeIds()).isPresent();
  }

  /** Returns the header name of each role that has a column, or an empty string. */
  public Map<ColumnRole, String> listNames() {
    Map<ColumnRole, String> names = new EnumMap<>(ColumnRole.class);
    parts.forEach(
        part ->
            part.layout()
                .roles()
                .forEach(role -> names.putIfAbsent(role, part.layout().getColumnName(role))));
    names.remove(ColumnRole.IGNORED);
    return names;
  }

  /** Returns what a derivation must know to read a table like these files. */
  public BaseColumns describeBase(List<String> option) {
    Map<ColumnRole, List<String>> listsByRole = new EnumMap<>(ColumnRole.class);
    groupNames(FileLayout::getColumnName)
        .forEach(
            (role, names) ->
                listsByRole.put(role, names.stream().limit(MAX_LISTED_NAME_COUNT).toList()));
    return new BaseColumns(listsByRole, parts.getFirst().layout().roles(), option, true);
  }

  /** Throws if the directories of the files hold a column that decides their arcs. */
  void validatePartitions(ColumnResolver resolver) {
    PartitionColumns partitions = new PartitionColumns(fileNames);
    validateLayouts(layout -> partitions.refuseLostRoles(layout, resolver, resolver.isDirected()));
  }

  /** Calls {@code validator} for each layout of a part with rows, and locates its errors. */
  public void validateLayouts(Consumer<FileLayout> validator) {
    for (Part part : parts) {
      try {
        validator.accept(part.layout());
      } catch (InvalidRowException e) {
        throw createError("%s: %s".formatted(part.name(), e.getMessage()));
      }
    }
  }

  /** Throws unless the parts agree in their optional columns, their unit and their order. */
  void validateAgreement(ColumnResolver resolver, AttributeColumns attributes) {
    for (ColumnRole role : resolver.getKind().optionalRoles()) {
      Optional<Part> with = findPart(part -> part.layout().hasColumn(role));
      Optional<Part> without = findPart(part -> !part.layout().hasColumn(role));
      if (with.isPresent() && without.isPresent()) {
        throw createError(
            "%s has a column for the %s, but %s has none; add it, or ignore it with %4$s %2$s=-"
                .formatted(
                    with.get().name(),
                    role.getName(),
                    without.get().name(),
                    resolver.getOption().getName()));
      }
    }
    IntStream.range(0, attributes.names().size())
        .forEach(attribute -> validateCurrency(attributes, attribute, List.of()));
    // All pairs are compared, since a name without a currency agrees with two that differ.
    Map<String, Part> partsByWeightName = new LinkedHashMap<>();
    for (Part part : parts) {
      String name = getWeightName(part);
      if (!name.isEmpty() && partsByWeightName.putIfAbsent(name, part) == null) {
        partsByWeightName.values().forEach(first -> validateWeightName(first, part, resolver));
      }
    }
    parts.stream()
        .filter(
            part -> part.layout().dialect() == Dialect.EDGE_LIST && !part.layout().hasOwnHeader())
        .forEach(this::validateOrder);
  }

  /** Throws if the headers of an attribute and its {@code earlierNames} have two currencies. */
  public void validateCurrency(
      AttributeColumns attributes, int attribute, List<String> earlierNames) {
    Set<String> names = new LinkedHashSet<>(earlierNames);
    validateLayouts(
        layout -> {
          String name = layout.getColumnName(attributes.findColumns(layout)[attribute]);
          for (String other : names) {
            if (ColumnNames.differInCurrency(name, other)) {
              throw new InvalidRowException(
                  "the column of the %s is %s, but its other values are from %s; convert it to that currency and name"
                      .formatted(
                          attributes.getLabel(attribute), quoteText(name), quoteText(other)));
            }
          }
          names.add(name);
        });
  }

  private static void validateWeightName(Part first, Part part, ColumnResolver resolver) {
    String name = getWeightName(part);
    if (!resolver.isSameWeight(getWeightName(first), name)) {
      throw createError(
          "the weight of %s is the column '%s', but that of %s is '%s'; convert the files to one unit and one name or, if the unit is the same, pass %5$s 'weight=%2$s|%4$s'"
              .formatted(
                  first.name(),
                  getWeightName(first),
                  part.name(),
                  name,
                  resolver.getOption().getName()));
    }
  }

  /** A part without a header may continue any part of the same form that has one. */
  private void validateOrder(Part headerless) {
    FileLayout layout = headerless.layout();
    partsWithHeader.stream()
        .filter(
            part ->
                part.layout().separator() == layout.separator()
                    && part.layout().roles().size() == layout.roles().size()
                    && !part.layout().roles().equals(layout.roles()))
        .findFirst()
        .ifPresent(
            part -> {
              throw createError(
                  "%s has no header, and may or may not have the column order of %s; give it a header, or load it after that file alone, without a list of roles in --columns"
                      .formatted(headerless.name(), part.name()));
            });
  }

  /** Returns a note on the column of each role and on the ignored ones. */
  String describeColumns(TableKind kind, AttributeColumns attributes) {
    Map<ColumnRole, Set<String>> namesByRole =
        groupNames((layout, index) -> describeColumn(layout, index, attributes));
    Set<String> ignored = namesByRole.remove(ColumnRole.IGNORED);
    List<String> used = new ArrayList<>();
    namesByRole.forEach(
        (role, names) -> used.add(kind.getLabel(role) + "=" + joinNames(names, " or ")));
    List<String> attributeNames = new ArrayList<>();
    for (int attribute = 0; attribute < attributes.names().size(); attribute++) {
      Set<String> names = new LinkedHashSet<>();
      for (Part part : parts) {
        int column = attributes.findColumns(part.layout().header())[attribute];
        if (column != AttributeColumns.NO_COLUMN) {
          names.add(quoteText(part.layout().getColumnName(column)));
        }
      }
      if (attributes.areCoordinates()) {
        used.add(attributes.getLabel(attribute) + "=" + joinNames(names, " or "));
      } else if (!names.isEmpty()) {
        attributeNames.add(attributes.names().get(attribute));
      }
    }
    return "columns: "
        + String.join(", ", used)
        + (attributeNames.isEmpty() ? "" : "; attributes: " + String.join(", ", attributeNames))
        + (ignored == null || ignored.isEmpty() ? "" : "; ignored: " + joinNames(ignored, ", "));
  }

  /** The last column of an export may state the weights' format, and is not ignored. */
  private static String describeColumn(FileLayout layout, int index, AttributeColumns attributes) {
    if (layout.isAttribute(index, attributes)) {
      return "";
    }
    if (index == layout.roles().size() - 1
        && layout.roles().getLast() == ColumnRole.IGNORED
        && (ExportHeader.marksDoubles(layout) || ExportHeader.marksFixedPoint(layout))) {
      return "";
    }
    String name = layout.getColumnName(index);
    return name.isEmpty() ? "column " + (index + 1) : quoteText(name);
  }

  /** Returns, for each role, the distinct non-empty names that {@code namer} gives its columns. */
  private Map<ColumnRole, Set<String>> groupNames(BiFunction<FileLayout, Integer, String> namer) {
    Map<ColumnRole, Set<String>> namesByRole = new EnumMap<>(ColumnRole.class);
    for (Part part : parts) {
      List<ColumnRole> roles = part.layout().roles();
      for (int index = 0; index < roles.size(); index++) {
        namesByRole
            .computeIfAbsent(roles.get(index), _ -> new LinkedHashSet<>())
            .add(namer.apply(part.layout(), index));
      }
    }
    namesByRole.values().forEach(names -> names.remove(""));
    return namesByRole;
  }

  private static String joinNames(Set<String> names, String delimiter) {
    int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
    return names.stream().limit(MAX_LISTED_NAME_COUNT).collect(Collectors.joining(delimiter))
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }

  private static String getWeightName(Part part) {
    return part.layout().getColumnName(ColumnRole.WEIGHT);
  }

  private Optional<Part> findPart(Predicate<Part> condition) {
    return parts.stream().filter(condition).findFirst();
  }
}
