package io.deltaspan.ingest.derive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.Change;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Runs loads and derivations in the notation of change-cases.txt. */
record ChangeScript(Path directory) {
  private static final Map<String, Change> CHANGES =
      Map.of(
          "update", Change.UPDATE_WEIGHTS, "remove", Change.REMOVE_EDGES, "add", Change.ADD_EDGES);

  StoredSnapshot loadTable(String command) {
    List<String> words = List.of(command.split(" +"));
    Map<String, Object> options = parseOptions(words);
    options.putIfAbsent("directed", true);
    return StoredSnapshot.loadText(directory, parseTable(words), 2, 100, options);
  }

  void assertOutcome(StoredSnapshot base, String commands, String expected) {
    StoredSnapshot snapshot = base;
    List<String> steps = List.of(commands.split(" && "));
    for (String step : steps.subList(0, steps.size() - 1)) {
      snapshot = applyChange(snapshot, step);
    }
    StoredSnapshot last = snapshot;
    if (expected.startsWith("!")) {
      assertThatThrownBy(() -> applyChange(last, steps.getLast()))
          .hasMessageContaining(expected.substring(1))
          .hasMessageNotContaining("Exception");
      return;
    }
    assertThat(applyChange(last, steps.getLast()).readRows().entrySet())
        .map(entry -> formatRow(entry.getKey(), entry.getValue()))
        .containsExactly(expected.split(" +"));
  }

  private static String formatRow(long edgeId, StoredSnapshot.Row row) {
    return "%d:%s>%s:%s%s"
        .formatted(
            edgeId,
            row.source(),
            row.target(),
            row.weight(),
            row.reverseWeight().equals("-1") ? "" : "/" + row.reverseWeight());
  }

  private static StoredSnapshot applyChange(StoredSnapshot base, String command) {
    List<String> words = List.of(command.split(" +"));
    List<String> arguments = words.subList(1, words.size());
    return base.deriveText(
        Map.of(CHANGES.get(words.getFirst()), parseTable(arguments)),
        parseOptions(arguments),
        1 << 30);
  }

  private static String parseTable(List<String> words) {
    return words.stream()
        .filter(word -> !word.startsWith("--"))
        .collect(Collectors.joining("\n", "", "\n"));
  }

  private static Map<String, Object> parseOptions(List<String> words) {
    Map<String, Object> options = new HashMap<>();
    for (String word : words) {
      if (word.startsWith("--")) {
        String[] parts = word.substring(2).split("=", 2);
        options.put(
            parts[0],
            parts.length == 1
                ? true
                : parts[1].contains("=") || parts[0].equals("columns")
                    ? List.of(parts[1].split(","))
                    : parts[1]);
      }
    }
    return options;
  }
}
