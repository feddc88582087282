package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.Separator;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses the formats that users bring but that are no tables, and says how to convert them. */
final class UnsupportedFormats {
  private static final int SIGNATURE_BYTES = 512;

  /** An optional byte order mark and white space. */
  private static final String TEXT_START = "(\\xef\\xbb\\xbf)?\\s*";

  private static final String SAVE_AS_TABLE =
      "; read it with pandas, and save it as CSV or Parquet";

  private record Format(Pattern signature, String description) {
    Format(String signature, String description) {
      this(Pattern.compile(signature, Pattern.DOTALL), description);
    }
  }

  /** The first signature that matches the start of a file decides. */
  private static final List<Format> FORMATS =
      List.of(
          new Format("\\x1f\\x8b", "gzip inside a compressed file; decompress it once"),
          new Format("BZh[1-9]1AY&SY", "bzip2 inside a compressed file; decompress it once"),
          new Format("\\xfd7zXZ", "xz inside a compressed file; decompress it once"),
          new Format("PAR1\\x15", "Parquet inside a compressed file; decompress it first"),
          new Format("PK\\x03\\x04", "ZIP or XLSX; extract it, or save it as CSV"),
          new Format("7z\\xbc\\xaf", "a 7z archive; extract it"),
          new Format(
              ".{257}ustar(\\x00|  \\x00)",
              "a tar archive; extract it with 'tar -xf', and load its files"),
          new Format("\\xd0\\xcf\\x11\\xe0", "XLS; save it as CSV"),
          new Format("SQLite format 3\\x00", "SQLite or GeoPackage; export its edge table as CSV"),
          new Format("\\x00\\x00\\x27\\x0a", "a shapefile; convert it with 'ogr2ogr -f CSV'"),
          new Format(
              "\\x00.{5}OSMHeader|" + TEXT_START + "(<[?!][^>]*>\\s*)*<osm\\s",
              "OpenStreetMap data; build an edge table with osm2pgrouting or osmnx"),
          new Format("ARROW1\\x00", "Arrow IPC (Feather)" + SAVE_AS_TABLE),
          new Format("ORC.*\\x00", "ORC" + SAVE_AS_TABLE),
          new Format("Obj\\x01.*avro\\.", "Avro; export the table as CSV or Parquet"),
          new Format(TEXT_START + "(?=<).*<graphml", describeGraphFormat("GraphML", "graphml")),
          new Format(TEXT_START + "(?=<).*<gexf", describeGraphFormat("GEXF", "gexf")),
          new Format(
              TEXT_START + "(?i)<(\\?xml|!doctype|html)", "XML or HTML; export the edges as CSV"),
          new Format(
              TEXT_START + "(Creator [^\\n]*\\s+)?(Version [^\\n]*\\s+)?graph\\s*\\[",
              describeGraphFormat("GML", "gml")),
          new Format(
              TEXT_START + "(?i)(\\*network[^\\n]*\\s+)?\\*vertices\\s+[0-9]",
              describeGraphFormat("Pajek", "pajek")),
          new Format(
              TEXT_START + "(strict\\s+)?(di)?graph(\\s+\\S+)?\\s*\\{",
              "Graphviz DOT; export the edges as CSV"),
          new Format(
              TEXT_START + "(\\[\\s*)?\\{\\s*\"[^\"]*\"\\s*:|" + TEXT_START + "\\[\\s*\\[",
              "JSON or GeoJSON" + SAVE_AS_TABLE),
          new Format(
              TEXT_START + "(#[^\\n]*\\n)*[^\\n{\"]+[ ,;\\t]\\{('|\\}\\s)",
              "a NetworkX edge list with attribute dictionaries; write it with write_weighted_edgelist instead"),
          new Format("[^\\x00\\n\\r]*\\x00", "binary, or text that is not UTF-8"));

  private static final Pattern METIS_HEADER =
      Pattern.compile("\\s*([1-9][0-9]{0,17})\\s+[1-9][0-9]*(\\s+[01]{1,3}(\\s+[0-9]+)?)?\\s*");

  private UnsupportedFormats() {}

  private static String describeGraphFormat(String name, String readerSuffix) {
    return "%s; convert it with NetworkX: to_pandas_edgelist(read_%s(FILE)).to_csv(OUTPUT)"
        .formatted(name, readerSuffix);
  }

  /**
   * Throws INVALID_INPUT if {@code head} has an unsupported format's signature at {@code offset}.
   */
  static void refuseSignature(String fileName, byte[] head, int offset) {
    String start =
        new String(
            head,
            offset,
            Math.min(head.length - offset, SIGNATURE_BYTES),
            StandardCharsets.ISO_8859_1);
    for (Format format : FORMATS) {
      if (format.signature().matcher(start).lookingAt()) {
        throw InvalidRowException.createError(fileName, 1, describeRefusal(format.description()));
      }
    }
  }

  /**
   * METIS has no signature: a line with the vertex count, then each vertex's neighbors. This only
   * explains rows that differ in their field count, which no edge list has.
   */
  static void refuseMetis(FileHead head) {
    if (head.getContent().isEmpty()) {
      return;
    }
    HeadLine first = head.getContent().getFirst();
    var header = METIS_HEADER.matcher(first.text());
    if (!header.matches()) {
      return;
    }
    List<HeadLine> rows =
        head.getLines().stream()
            .filter(line -> line.index() > first.index() && !Lines.isComment(line.text()))
            .toList();
    long vertexCount = Long.parseLong(header.group(1));
    long nonEmptyCount = rows.stream().filter(HeadLine::hasContent).count();
    // An edge list has one field count, or two with a bad row or a default weight.
    long fieldCountVariety =
        head.getContent().stream()
            .mapToInt(line -> Separator.WHITESPACE.splitLeniently(line.text()).size())
            .distinct()
            .count();
    if (nonEmptyCount <= vertexCount
        && (!head.isWholeFile() || rows.size() >= vertexCount)
        && head.getContent().stream().allMatch(line -> line.text().matches("[0-9\\s]*"))
        && fieldCountVariety > (head.isWholeFile() ? 1 : 2)) {
      throw head.createError(
          first,
          describeRefusal(
              "METIS adjacency lists; convert it to one line per edge: source, target, weight; if the line only has the counts of an edge list, pass --skip-lines "
                  + (first.index() + 1)));
    }
  }

  private static String describeRefusal(String description) {
    return "the file has an unsupported format: " + description;
  }
}
