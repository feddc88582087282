package io.deltaspan.ingest.legacy;

import io.deltaspan.ingest.input.InputSchema;
import io.deltaspan.tables.schema.BaseColumns;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.values.IdType;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recovers what it can of the {@link InputSchema} of a snapshot that was stored without one. */
public final class UnrecordedSchema {
  private static final Pattern IGNORED_NAMES = Pattern.compile("columns: .*?; ignored: (.*)");
  private static final Pattern QUOTED_NAME = Pattern.compile("'(.*?)'(?=, |$| and \\d+ more$)");
  private static final Pattern SKIPPED_ROWS =
      Pattern.compile("skipped (\\d+) row\\(s\\) that have no arc.*");

  private UnrecordedSchema() {}

  /**
   * Returns the schema of a loaded or generated snapshot.
   *
   * @param columnNames null in release 0.1.0, and empty for a generated graph
   * @param options those of the snapshot's fingerprint, if it has one
   */
  public static InputSchema recoverFromLoad(
      @Nullable Map<ColumnRole, String> columnNames,
      @Nullable Map<String, String> options,
      List<String> notes,
      long edgeCount) {
    if (columnNames != null && columnNames.isEmpty()) {
      return InputSchema.GENERATED;
    }
    Map<ColumnRole, List<String>> names =
        convertNames(Objects.requireNonNullElse(columnNames, Map.of()));
    names.put(
        ColumnRole.IGNORED,
        findInNotes(notes, IGNORED_NAMES).stream()
            .flatMap(list -> QUOTED_NAME.matcher(list).results())
            .map(name -> name.group(1))
            .toList());
    long skippedCount = findInNotes(notes, SKIPPED_ROWS).map(Long::parseLong).orElse(0L);
    Long maxEdgeId = -1L;
    if (skippedCount > 0) {
      maxEdgeId = names.containsKey(ColumnRole.EDGE_ID) ? null : edgeCount + skippedCount - 1;
    }
    InputSchema.Options parsed = options == null ? null : parseOptions(options);
    // The names cover all but the entries that exclude a role.
    List<String> exclusions =
        splitList(options == null ? null : options.get("columns")).stream()
            .filter(entry -> entry.matches("\\w+=-"))
            .toList();
    return new InputSchema(
        new BaseColumns(names, null, exclusions, columnNames != null),
        parsed,
        notes.stream().anyMatch(note -> note.startsWith("the weights are durations")),
        true,
        maxEdgeId);
  }

  /**
   * Returns the schema of a derived snapshot. Its names include those of its change tables, and it
   * records neither the ignored columns nor the skipped rows of the load at the start of its chain.
   */
  public static InputSchema recoverFromDerivation(Map<ColumnRole, String> columnNames) {
    return new InputSchema(
        new BaseColumns(convertNames(columnNames), null, List.of(), false),
        null,
        false,
        true,
        null);
  }

  private static Map<ColumnRole, List<String>> convertNames(Map<ColumnRole, String> columnNames) {
    Map<ColumnRole, List<String>> names = new EnumMap<>(ColumnRole.class);
    names.put(ColumnRole.WEIGHT, List.of());
    columnNames.forEach(
        (role, name) -> names.put(role, name.isEmpty() ? List.of() : List.of(name)));
    return names;
  }

  /** Returns null if the fingerprint has only a digest of the direction values. */
  private static InputSchema.@Nullable Options parseOptions(Map<String, String> options) {
    List<String> directionValues = splitList(options.get("direction_values"));
    if (!directionValues.stream().allMatch(entry -> entry.contains("="))) {
      return null;
    }
    String weightDecimals = options.get("weight_decimals");
    return new InputSchema.Options(
        IdType.parse(options.get("id_type")),
        options.containsKey("normalize_ids"),
        weightDecimals == null ? null : Integer.valueOf(weightDecimals),
        options.get("decimal_separator"),
        options.get("default_weight"),
        options.containsKey("skip_missing_weights"),
        directionValues);
  }

  private static List<String> splitList(@Nullable String list) {
    return list == null ? List.of() : List.of(list.split(",", -1));
  }

  private static Optional<String> findInNotes(List<String> notes, Pattern pattern) {
    return notes.stream()
        .map(pattern::matcher)
        .filter(Matcher::matches)
        .map(match -> match.group(1))
        .findFirst();
  }
}
