package io.deltaspan.cli;

import io.deltaspan.api.LoadPreview;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The text that {@code load --dry-run} prints. */
final class LoadPreviewFormat {
  private LoadPreviewFormat() {}

  static String formatPreview(LoadPreview preview) {
    List<String> sections = new ArrayList<>();
    for (LoadPreview.File file : preview.files()) {
      sections.add(
          "%s: %s%s"
              .formatted(
                  file.name(),
                  file.format().replace('_', ' '),
                  file.separator() == null ? "" : ", separated by " + file.separator()));
      TextTable columns = new TextTable().addRow("column", "name", "role");
      for (int index = 0; index < file.columns().size(); index++) {
        LoadPreview.Column column = file.columns().get(index);
        columns.addRow(index + 1, formatCell(column.name()), column.role());
      }
      sections.add(columns.toString());
      if (!file.skippedLines().isEmpty()) {
        TextTable lines = new TextTable().addRow("skipped line", "reason", "text");
        file.skippedLines()
            .forEach(
                line -> lines.addRow(line.lineNumber(), line.reason(), formatCell(line.text())));
        sections.add(lines.toString());
      }
      if (!file.edges().isEmpty()) {
        sections.add(tabulateEdges(file).toString());
      }
    }
    sections.add(
        "Dry run: read the start of %d of %d file(s), and stored nothing."
            .formatted(preview.files().size(), preview.fileCount()));
    return String.join("\n\n", sections);
  }

  private static TextTable tabulateEdges(LoadPreview.File file) {
    boolean hasReverseArcs =
        file.columns().stream()
            .anyMatch(column -> column.role().matches("reverse_weight|direction"));
    TextTable table =
        new TextTable()
            .addRow(
                "edge_id", "source", "target", "weight", hasReverseArcs ? "reverse_weight" : "");
    for (LoadPreview.Edge edge : file.edges()) {
      table.addRow(
          Objects.requireNonNullElse(edge.edgeId(), "by row"),
          formatCell(edge.source()),
          formatCell(edge.target()),
          formatCell(edge.weight()),
          hasReverseArcs ? formatCell(edge.reverseWeight()) : "");
    }
    return table;
  }

  /** A control character in a file must not reach the terminal. */
  private static String formatCell(@Nullable String text) {
    return text == null ? "-" : text.replaceAll("\\p{Cc}", " ");
  }
}
