package io.deltaspan.tables.values;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The field separators of text tables, in order of preference. */
public enum Separator {
  TAB('\t'),
  SEMICOLON(';'),
  COMMA(','),
  PIPE('|'),
  /** Any run of spaces and tabs. */
  WHITESPACE(' '),
  /** The default of Hive and Athena. */
  CONTROL_A('\u0001'),
  /** As {@link #WHITESPACE}, but a record may end with a semicolon, and ~ starts a comment. */
  TNTP(' ');

  /** The separators that a file may use without declaring its format. */
  public static final List<Separator> DETECTABLE =
      List.of(TAB, SEMICOLON, COMMA, PIPE, WHITESPACE, CONTROL_A);

  private record Field(String text, boolean isQuoted) {}

  private final char character;

  Separator(char character) {
    this.character = character;
  }

  public char getCharacter() {
    return character;
  }

  boolean matches(int value) {
    return value == character || (this == WHITESPACE && value == '\t');
  }

  /** Splits one record into unquoted, trimmed fields. */
  public List<String> splitRecord(String record) {
    List<String> fields = splitVerbatim(record);
    fields.replaceAll(Separator::trimField);
    return fields;
  }

  /** Like {@link #splitRecord}, but a quoted field keeps the white space inside its quotes. */
  public List<String> splitVerbatim(String record) {
    if (this == TNTP) {
      return WHITESPACE.splitVerbatim(record.replaceFirst("~.*|;\\s*(~.*)?$", ""));
    }
    String text = this == WHITESPACE ? record.replace('\t', ' ') : record;
    List<String> fields = new ArrayList<>();
    if (text.isBlank()) {
      return fields;
    }
    for (Field field : parseFields(text)) {
      if (this == WHITESPACE && field.text().equals("#") && !fields.isEmpty()) {
        break;
      }
      if (field.isQuoted()) {
        fields.add(field.text());
      } else if (this != WHITESPACE || !field.text().isEmpty()) {
        fields.add(trimField(field.text()));
      }
    }
    return fields;
  }

  /** Splits one line whose separator is still unknown, so that its quotes may seem malformed. */
  public List<String> splitLeniently(String line) {
    try {
      return splitRecord(line);
    } catch (InvalidRowException _) {
      return splitRecord(line.replace("\"", ""));
    }
  }

  /** Returns the cause of an error in {@code line}, if single quotes enclose a separator in it. */
  public Optional<String> explainSingleQuotes(String line) {
    List<String> fields = splitLeniently(line);
    boolean isOpen = false;
    for (String field : fields) {
      if (isOpen && field.endsWith("'")) {
        return Optional.of(
            "a field is in single quotes, but only double quotes enclose a separator; write the file with them");
      }
      isOpen |= field.startsWith("'") && !field.endsWith("'");
    }
    return Optional.empty();
  }

  /** Removes surrounding white space, no-break spaces, byte order marks and control characters. */
  public static String trimField(String field) {
    int start = 0;
    int end = field.length();
    while (start < end && isPadding(field.charAt(start))) {
      start++;
    }
    while (start < end && isPadding(field.charAt(end - 1))) {
      end--;
    }
    return field.substring(start, end);
  }

  private static boolean isPadding(char value) {
    return (value != 0 && value <= ' ')
        || Character.isSpaceChar(value)
        || value == '\ufeff'
        || value == '\u200b';
  }

  private List<Field> parseFields(String text) {
    if (text.indexOf('"') < 0) {
      List<Field> fields = new ArrayList<>();
      int start = 0;
      for (int end; (end = text.indexOf(character, start)) >= 0; start = end + 1) {
        fields.add(new Field(text.substring(start, end), false));
      }
      fields.add(new Field(text.substring(start), false));
      return fields;
    }
    List<Field> fields = new ArrayList<>();
    FieldModifier collector =
        new FieldModifier() {
          @Override
          public String modify(long lineNumber, int index, boolean isQuoted, String field) {
            fields.add(new Field(field, isQuoted));
            return field;
          }
        };
    try {
      CsvReader.builder()
          .fieldSeparator(character)
          .allowUnclosedQuote(false)
          .trimWhitespacesAroundQuotes(!Character.isWhitespace(character))
          .ofSingleCsvRecord(
              CsvRecordHandler.of(handler -> handler.fieldModifier(collector)), text);
      return fields;
    } catch (CsvParseException _) {
      throw new InvalidRowException(
          "a quoted field is not closed, or text follows its closing quote, in "
              + InvalidRowException.quoteText(text));
    }
  }
}
