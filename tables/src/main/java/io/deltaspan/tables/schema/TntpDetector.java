package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.Separator;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Recognizes a TNTP network: metadata such as {@code <NUMBER OF LINKS> 76}, column names in a
 * comment that starts with ~, and a link per line.
 */
record TntpDetector(FileHead head, ColumnResolver columns) {
  /** The order that the format defines, for a file whose comment does not name the endpoints. */
  private static final List<String> STANDARD_HEADER =
      List.of(
          "init_node term_node capacity length free_flow_time b power speed toll link_type"
              .split(" "));

  private record Tag(HeadLine line, long value) {}

  Optional<FileLayout> detectLayout(boolean ignoresFirstThruNode) {
    Optional<Tag> linkCount = findTag("NUMBER OF LINKS");
    Optional<Tag> firstThruNode = findTag("FIRST THRU NODE");
    if (linkCount.isEmpty() && firstThruNode.isEmpty()) {
      return Optional.empty();
    }

    firstThruNode
        .filter(tag -> tag.value() > 1)
        .ifPresent(tag -> head.getNotes().add(describeZones(tag, ignoresFirstThruNode)));
    HeadLine firstRow =
        head.getContent().stream()
            .filter(line -> line.text().matches("\\s*[0-9].*"))
            .findFirst()
            .orElseThrow(
                () -> head.createError(head.getContent().getLast(), "the TNTP file has no links"));
    List<String> header = head.locateErrors(firstRow, () -> findHeader(firstRow));
    TextTable table = new TextTable(head, Separator.TNTP, header, firstRow.index());
    TableRoles roles = head.locateErrors(firstRow, () -> columns.resolveRoles(table));
    long edgeCount = linkCount.map(Tag::value).orElse(FileLayout.UNDECLARED);
    return Optional.of(
        table.createLayout(
            columns.getKind(), FileLayout.Dialect.TNTP, roles, FileLayout.UNDECLARED, edgeCount));
  }

  /** Returns a note that the rule for zones was ignored, or throws unless the user allows that. */
  private InputNote describeZones(Tag firstThruNode, boolean isIgnored) {
    String rule =
        "<FIRST THRU NODE> %d forbids paths through the zones 1 to %d"
            .formatted(firstThruNode.value(), firstThruNode.value() - 1);
    if (!isIgnored) {
      throw head.createError(
          firstThruNode.line(),
          rule
              + ", but a snapshot allows paths through every vertex; pass --ignore-first-thru-node to accept that, or give the links into each zone a separate target vertex");
    }
    return InputNote.create(InputNote.Kind.IGNORED_RULE, firstThruNode.line().withText(rule));
  }

  private Optional<Tag> findTag(String name) {
    Pattern pattern = Pattern.compile("(?i)\\s*<" + name + ">\\s*([0-9]{1,18})");
    for (HeadLine line : head.getContent()) {
      Matcher tag = pattern.matcher(line.text());
      if (tag.lookingAt()) {
        return Optional.of(new Tag(line, Long.parseLong(tag.group(1))));
      }
    }
    return Optional.empty();
  }

  /** Lets {@code --columns weight=length} name the column "Length (ft)" of older networks. */
  private String dropUnit(String name) {
    String bareName = name.replaceFirst("\\s*\\(.*\\)$", "");
    return columns.getOption().listNames().stream()
            .allMatch(entry -> ColumnNames.findColumns(List.of(bareName), entry).isEmpty())
        ? name
        : bareName;
  }

  /** Returns a name, which may be empty, for each field of {@code firstRow}. */
  private List<String> findHeader(HeadLine firstRow) {
    int fieldCount = Separator.TNTP.splitRecord(firstRow.text()).size();
    List<String> names =
        head.getLines().subList(0, firstRow.index()).reversed().stream()
            .map(line -> line.text().strip())
            .filter(text -> text.startsWith("~"))
            .map(text -> text.replaceAll("^~|;.*", "").strip())
            .flatMap(
                text ->
                    Stream.of("\\s*\\t\\s*", "\\s{2,}|\\t", "\\s+")
                        .map(separator -> Arrays.asList(text.split(separator, -1))))
            .filter(fields -> fields.size() <= fieldCount && ColumnNames.namesEndpoints(fields))
            .findFirst()
            .orElse(STANDARD_HEADER);
    return Stream.concat(
            names.stream().map(this::dropUnit), Collections.nCopies(fieldCount, "").stream())
        .limit(fieldCount)
        .toList();
  }
}
