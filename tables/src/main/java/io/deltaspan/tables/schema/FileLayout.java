package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Separator;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Everything that a parser must know to read any chunk of one file.
 *
 * @param roles the role of each column
 * @param declinedRoles by column index, the role that an ignored column has by its name but not by
 *     its first value
 * @param header the column names, or an empty list
 * @param dataOffset the byte offset of the first line after the preamble and the header
 * @param preambleLineCount the lines before {@code dataOffset}
 * @param declaredVertexCount the vertex count that the preamble states, or {@link #UNDECLARED}
 * @param declaredEdgeCount the edge count that the preamble states, or {@link #UNDECLARED}
 * @param notes what the user should know about lines and columns that were skipped
 */
public record FileLayout(
    TableKind kind,
    Dialect dialect,
    Separator separator,
    List<ColumnRole> roles,
    Map<Integer, ColumnRole> declinedRoles,
    List<String> header,
    boolean decimalComma,
    int dataOffset,
    int preambleLineCount,
    long declaredVertexCount,
    long declaredEdgeCount,
    List<InputNote> notes) {
  public static final long UNDECLARED = -1;

  /** The layout of source, target and weight between commas. */
  public static final FileLayout DEFAULT =
      new FileLayout(
          TableKind.EDGES,
          Dialect.EDGE_LIST,
          Separator.COMMA,
          TableKind.EDGES.defaultRoles(),
          Map.of(),
          List.of(),
          false,
          0,
          0,
          UNDECLARED,
          UNDECLARED,
          List.of());

  /** The file format, which may state whether the graph is directed. */
  public enum Dialect {
    EDGE_LIST,
    /** Directed; each edge line starts with {@code a} and each comment with {@code c}. */
    DIMACS,
    /** Matrix Market; directed. */
    GENERAL_MATRIX,
    /** Matrix Market; undirected. */
    SYMMETRIC_MATRIX,
    /** The links of a traffic assignment network; directed. */
    TNTP,
    /** Its rows take the role of lines; the separator and the decimal mark do not apply. */
    PARQUET
  }

  public FileLayout withDecimalComma() {
    return copyLayout(true, notes);
  }

  FileLayout withNote(InputNote note) {
    return copyLayout(decimalComma, Stream.concat(notes.stream(), Stream.of(note)).toList());
  }

  private FileLayout copyLayout(boolean newDecimalComma, List<InputNote> newNotes) {
    return new FileLayout(
        kind,
        dialect,
        separator,
        roles,
        declinedRoles,
        header,
        newDecimalComma,
        dataOffset,
        preambleLineCount,
        declaredVertexCount,
        declaredEdgeCount,
        newNotes);
  }

  /** Returns whether this is a text file with a header that it does not take from another. */
  public boolean hasOwnHeader() {
    return !header.isEmpty()
        && dataOffset > 0
        && findNote(InputNote.Kind.INHERITED_HEADER).isEmpty();
  }

  public Optional<InputNote> findNote(InputNote.Kind noteKind) {
    return notes.stream().filter(note -> note.kind() == noteKind).findFirst();
  }

  public boolean hasColumn(ColumnRole role) {
    return roles.contains(role);
  }

  /** Returns whether a note of {@code noteKind} covers the line at {@code lineIndex}. */
  public boolean hasNote(InputNote.Kind noteKind, int lineIndex) {
    return notes.stream()
        .anyMatch(
            note ->
                note.kind() == noteKind
                    && lineIndex >= note.lineIndex()
                    && lineIndex < note.lineIndex() + note.lineCount());
  }

  public boolean hasEdgeIds() {
    return hasColumn(ColumnRole.EDGE_ID);
  }

  /** Returns the header name of the column of {@code role}, or "" if there is none. */
  public String getColumnName(ColumnRole role) {
    return getColumnName(roles.indexOf(role));
  }

  public String getColumnName(int index) {
    return index >= 0 && index < header.size() ? header.get(index) : "";
  }

  /** Returns whether the column at {@code index} is one of {@code attributes}, and has no role. */
  public boolean isAttribute(int index, AttributeColumns attributes) {
    return roles.get(index) == ColumnRole.IGNORED
        && attributes.hasName(getColumnName(index))
        && Arrays.stream(attributes.findColumns(header)).anyMatch(column -> column == index);
  }

  public List<String> formatNotes(String fileName) {
    return notes.stream().map(note -> note.format(fileName, kind)).toList();
  }

  /** Names the line, or the row of a Parquet file, at {@code dataLineIndex} after the preamble. */
  public String describeLine(String fileName, long dataLineIndex) {
    long number = 1 + preambleLineCount + dataLineIndex;
    return dialect == Dialect.PARQUET
        ? fileName + ", row " + number
        : InvalidRowException.describeLine(fileName, number);
  }

  /** Returns whether the format has integer ids, and says whether its edges are directed. */
  public boolean isGraphFormat() {
    return dialect != Dialect.EDGE_LIST && dialect != Dialect.PARQUET;
  }
}
