package io.deltaspan.tables.rows;

import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.SnapOutput;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.values.IdSpellings;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.NullMarkers;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.SummaryLabels;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sources and targets of one chunk, kept as written until all chunks have been seen and an id
 * type is chosen. An integer in plain digits is stored as itself. Any other id is a name, stored as
 * {@code Long.MIN_VALUE} plus its offset in a buffer of length-prefixed UTF-8. The few integers in
 * that range are names until {@link #convertToIntegers}.
 */
public final class EndpointColumns {
  public static final int MAX_NAME_BYTES = 1024;

  private static final int MAX_DIGIT_COUNT = 19;
  private static final int LENGTH_BYTES = 2;
  private static final long NO_INTEGER = Long.MIN_VALUE;
  private static final long MIN_PLAIN_INTEGER = Long.MIN_VALUE + Integer.MAX_VALUE;
  private static final byte[] R_MISSING_VALUE = {'N', 'A'};

  /** An id of the column of {@code role}, as it was written. */
  public record Name(int row, ColumnRole role, String text) {
    public String describe() {
      return role.getName() + " " + quoteText(text);
    }
  }

  /** The integer ids of the last row, and the sums of those of all rows, which may overflow. */
  public record IdSums(long lastSource, long lastTarget, long sourceSum, long targetSum) {}

  /** Receives the name in {@code bytes[start, end)}. */
  public interface NameConsumer {
    void acceptName(byte[] bytes, int start, int end);
  }

  /** The store that holds the columns, and the names in it. */
  private record Stored(SpillStore store, SpillBuffer names) {}

  private final LongColumn sourceColumn;
  private final LongColumn targetColumn;

  /** The lists and the names are empty while the columns are {@link #stored}. */
  private final LongArrayList sources;

  private final LongArrayList targets;
  private ByteWriter names = new ByteWriter();
  private @Nullable Stored stored;
  private final boolean refusesLabels;
  private final TableKind kind;
  private final ColumnRole snappedRole;

  /** No later step sees whether an id of a list had quotes, which make it an id. */
  private final boolean refusesNullMarkers;

  /** By the number of its text ids, 0 to 2, the first such row; -1 if there is none. */
  private final int[] firstRowByTextCount = {-1, -1, -1};

  private IdSums idSums = new IdSums(0, 0, 0, 0);
  private boolean hasMissingValue;
  private boolean hasQuotedText;
  private boolean hasUnquotedText;
  private @Nullable Name firstUnquotedNa;

  EndpointColumns(FileLayout layout, int capacity, boolean refusesLabels) {
    kind = layout.kind();
    snappedRole = SnapOutput.findVertexRole(layout);
    refusesNullMarkers =
        kind == TableKind.VERTEX_IDS
            && layout.dialect() != FileLayout.Dialect.PARQUET
            && snappedRole == ColumnRole.IGNORED;
    this.refusesLabels = refusesLabels;
    sourceColumn = new LongColumn(capacity);
    targetColumn = new LongColumn(capacity);
    sources = sourceColumn.getValues();
    targets = targetColumn.getValues();
  }

  /** Returns the column itself, or a copy once it is in a store. */
  public LongArrayList getColumn(ColumnRole role) {
    return (role == ColumnRole.SOURCE ? sourceColumn : targetColumn).getValues();
  }

  long[] takeColumn(ColumnRole role) {
    return (role == ColumnRole.SOURCE ? sourceColumn : targetColumn).takeValues();
  }

  void moveToStore(SpillStore store) {
    sourceColumn.moveToStore(store);
    targetColumn.moveToStore(store);
    stored = new Stored(store, store.storeBytes(names));
    names = new ByteWriter();
  }

  public void discardRows() {
    var _ = sourceColumn.takeValues();
    var _ = targetColumn.takeValues();
    clearNames();
  }

  /** Returns whether a row may lack its id in the column of {@code role}; that is then empty. */
  public boolean allowsEmptyId(ColumnRole role) {
    return role == snappedRole;
  }

  /** Returns these columns, or a copy on the heap if they are in a store. */
  EndpointColumns readUnpacked() {
    if (stored == null) {
      return this;
    }
    EndpointColumns copy = new EndpointColumns(FileLayout.DEFAULT, 0, false);
    copy.sources.addAll(sourceColumn.getValues());
    copy.targets.addAll(targetColumn.getValues());
    byte[] bytes = stored.names().readBytes();
    copy.names.putBytes(bytes, 0, bytes.length);
    return copy;
  }

  private boolean hasNames() {
    return getNameBytes() > 0;
  }

  /** Returns the size of the ids that are names. */
  public int getNameBytes() {
    return stored == null ? names.getSize() : stored.names().getSize();
  }

  public long encodeId(long id, ColumnRole role) {
    return isName(id) ? encodeId(Long.toString(id), role, false) : id;
  }

  public long encodeId(String id, ColumnRole role, boolean quoted) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return encodeId(bytes, 0, bytes.length, role, quoted);
  }

  /** Returns the value that stands for the id in {@code bytes[start, end)}, of the next row. */
  public long encodeId(byte[] bytes, int start, int end, ColumnRole role, boolean quoted) {
    long integer = parseInteger(bytes, start, end);
    if (!isName(integer)) {
      return integer;
    }
    if (start == end && allowsEmptyId(role)) {
      return appendName(bytes, start, end);
    }
    validateName(bytes, start, end, role);
    if (refusesLabels) {
      SummaryLabels.refuseLabel(bytes, start, end);
    }
    boolean mayBeMissing = NullMarkers.mayBeMissing(bytes, start, end);
    if (mayBeMissing && refusesNullMarkers && !quoted) {
      refuseNullMarker(Lines.decodeText(bytes, start, end));
    }
    hasMissingValue |= mayBeMissing;
    if (quoted) {
      hasQuotedText = true;
    } else if (!mayBeMissing) {
      hasUnquotedText =
          hasUnquotedText || (bytes[start] != '-' && !Character.isDigit(bytes[start]));
    } else if (firstUnquotedNa == null
        && Arrays.equals(bytes, start, end, R_MISSING_VALUE, 0, R_MISSING_VALUE.length)) {
      firstUnquotedNa = new Name(sources.size(), role, "NA");
    }
    return appendName(bytes, start, end);
  }

  private static void refuseNullMarker(String id) {
    if (NullMarkers.isLikelyMissing(id)) {
      throw new InvalidRowException(
          "the vertex id %s may mark a missing value or a row of units; remove the row, or quote the id"
              .formatted(quoteText(id)));
    }
  }

  /** Classifies the rows and sums their ids after the last, while they are still in the cache. */
  void summarizeRows() {
    int rowCount = Math.min(sources.size(), targets.size());
    if (!hasNames()) {
      firstRowByTextCount[0] = rowCount > 0 ? 0 : -1;
      sumIds();
      return;
    }
    // One row with both kinds of id settles that they belong to one graph.
    for (int row = 0; row < rowCount && firstRowByTextCount[1] < 0; row++) {
      long source = sources.getLong(row);
      long target = targets.getLong(row);
      int textCount = (isText(source) ? 1 : 0) + (isText(target) ? 1 : 0);
      if (firstRowByTextCount[textCount] < 0
          && (textCount > 0 || (isInteger(source) && isInteger(target)))) {
        firstRowByTextCount[textCount] = row;
      }
    }
  }

  private boolean isText(long value) {
    return isName(value)
        && !NumberParser.resemblesNumber(names.getArray(), getStart(value), getEnd(value));
  }

  /**
   * Of the ids that resemble numbers, 12.0 is an integer, but a postal code such as 02134 is not.
   */
  private boolean isInteger(long value) {
    return !isName(value)
        || (getEnd(value) - getStart(value) > 2 && names.getArray()[getEnd(value) - 2] == '.');
  }

  private void sumIds() {
    LongArrayList sourceIds = sourceColumn.getValues();
    LongArrayList targetIds = targetColumn.getValues();
    if (!sourceIds.isEmpty() && !targetIds.isEmpty()) {
      idSums =
          new IdSums(
              sourceIds.topLong(), targetIds.topLong(), sumValues(sourceIds), sumValues(targetIds));
    }
  }

  private static long sumValues(LongArrayList list) {
    long[] values = list.elements();
    long sum = 0;
    for (int row = list.size() - 1; row >= 0; row--) {
      sum += values[row];
    }
    return sum;
  }

  /** Requires {@link #convertToIntegers}. */
  public IdSums getIdSums() {
    return idSums;
  }

  /**
   * Returns the first row in which {@code textCount} ids are no numbers. Rows after one with both
   * kinds of id are not examined.
   */
  public OptionalInt findRowWithTextCount(int textCount) {
    int row = firstRowByTextCount[textCount];
    return row < 0 ? OptionalInt.empty() : OptionalInt.of(row);
  }

  public boolean hasQuotedText() {
    return hasQuotedText;
  }

  /** Returns whether an id without quotes is neither a number nor possibly a missing value. */
  public boolean hasUnquotedText() {
    return hasUnquotedText;
  }

  /** Returns the first NA without quotes, which is how R writes a missing value among strings. */
  public Optional<Name> findUnquotedNa() {
    return Optional.ofNullable(firstUnquotedNa);
  }

  /** Returns the first name that could not be an integer, a misprinted one or a missing value. */
  public Optional<Name> findText() {
    return findName(
        name -> parseIntegerName(name, false).isEmpty() && !NumberParser.isAmbiguousId(name));
  }

  /**
   * Returns the first name that programs print for a missing value; only NULL and its like if
   * {@code likely}, else also NA.
   */
  public Optional<Name> findMissingValue(boolean likely) {
    return hasMissingValue
        ? findName(likely ? NullMarkers::isLikelyMissing : NullMarkers::mayBeMissing)
        : Optional.empty();
  }

  /** Returns the first name that {@link #convertToIntegers} does not accept. */
  public Optional<Name> findNonInteger(boolean anyNotation) {
    return findName(name -> parseIntegerName(name, anyNotation).isEmpty());
  }

  /** Replaces names such as 12.0 by their integers; with {@code anyNotation} also 1e+05. */
  public void convertToIntegers(boolean anyNotation) {
    if (hasNames()) {
      replaceValues(
          value ->
              isName(value) ? parseIntegerName(getName(value), anyNotation).orElseThrow() : value);
      clearNames();
      sumIds();
    }
  }

  /** Replaces each name by its {@linkplain IdSpellings#normalizeId normal form}. */
  public void normalizeNames() {
    if (hasNames()) {
      replaceValues(
          value ->
              isName(value)
                      && IdSpellings.mayBeRespelled(
                          names.getArray(), getStart(value), getEnd(value))
                  ? encodeNormalized(
                      IdSpellings.normalizeId(getName(value)).getBytes(StandardCharsets.UTF_8))
                  : value);
    }
  }

  private long encodeNormalized(byte[] id) {
    long integer = parseInteger(id, 0, id.length);
    hasMissingValue |= NullMarkers.mayBeMissing(id, 0, id.length);
    return isName(integer) ? appendName(id, 0, id.length) : integer;
  }

  /** Replaces integers by names of their digits. */
  public void convertToNames() {
    replaceValues(
        value -> {
          if (isName(value)) {
            return value;
          }
          byte[] digits = Long.toString(value).getBytes(StandardCharsets.US_ASCII);
          return appendName(digits, 0, digits.length);
        });
  }

  /** Visits every endpoint, after {@link #convertToNames}. All calls pass the same array. */
  public void forEachName(NameConsumer consumer) {
    EndpointColumns unpacked = readUnpacked();
    for (LongArrayList column : List.of(unpacked.sources, unpacked.targets)) {
      for (int row = 0; row < column.size(); row++) {
        long value = column.getLong(row);
        consumer.acceptName(unpacked.names.getArray(), getStart(value), unpacked.getEnd(value));
      }
    }
  }

  /** Replaces every name by its key under {@code seed}, after {@link #convertToNames}. */
  public void convertToKeys(int seed) {
    replaceValues(
        value -> TextIds.computeKey(seed, names.getArray(), getStart(value), getEnd(value)));
    clearNames();
  }

  private void clearNames() {
    names = new ByteWriter();
    if (stored != null) {
      stored.names().clear();
    }
  }

  private void replaceValues(LongUnaryOperator operator) {
    if (stored == null) {
      sources.replaceAll(operator);
      targets.replaceAll(operator);
      return;
    }
    // The operator reads and appends names.
    byte[] bytes = stored.names().readBytes();
    names.putBytes(bytes, 0, bytes.length);
    sourceColumn.replaceStored(stored.store(), operator);
    targetColumn.replaceStored(stored.store(), operator);
    stored.names().appendBytes(names.getArray(), bytes.length, names.getSize() - bytes.length);
    names = new ByteWriter();
  }

  /** Returns the first name that satisfies {@code condition}. */
  public Optional<Name> findName(Predicate<String> condition) {
    return hasNames() ? readUnpacked().scanNames(condition) : Optional.empty();
  }

  private Optional<Name> scanNames(Predicate<String> condition) {
    for (int row = 0; row < sources.size(); row++) {
      long source = sources.getLong(row);
      long target = targets.getLong(row);
      if (isName(source) && condition.test(getName(source))) {
        return Optional.of(new Name(row, ColumnRole.SOURCE, getName(source)));
      }
      if (isName(target) && condition.test(getName(target))) {
        return Optional.of(new Name(row, ColumnRole.TARGET, getName(target)));
      }
    }
    return Optional.empty();
  }

  private long appendName(byte[] bytes, int start, int end) {
    int offset = names.getSize();
    int length = end - start;
    names.putByte(length).putByte(length >>> Byte.SIZE).putBytes(bytes, start, length);
    return Long.MIN_VALUE + offset;
  }

  private static boolean isName(long value) {
    return value < MIN_PLAIN_INTEGER;
  }

  static OptionalLong parseIntegerName(String name, boolean anyNotation) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    long integer = parseInteger(bytes, 0, bytes.length);
    if (integer != NO_INTEGER || name.equals("" + NO_INTEGER)) {
      return OptionalLong.of(integer);
    }
    return anyNotation ? NumberParser.findIntegralId(name) : NumberParser.findPrintedDoubleId(name);
  }

  /** Returns the text of a value of these columns, which must not be in a store. */
  public String formatId(long value) {
    return isName(value) ? getName(value) : Long.toString(value);
  }

  private String getName(long value) {
    int start = getStart(value);
    return new String(names.getArray(), start, getEnd(value) - start, StandardCharsets.UTF_8);
  }

  private static int getStart(long value) {
    return (int) value + LENGTH_BYTES;
  }

  private int getEnd(long value) {
    byte[] bytes = names.getArray();
    int offset = (int) value;
    return getStart(value) + ((bytes[offset] & 0xff) | bytes[offset + 1] << Byte.SIZE);
  }

  private static long parseInteger(byte[] bytes, int start, int end) {
    boolean negative = start < end && bytes[start] == '-';
    int digitStart = negative ? start + 1 : start;
    int digitCount = end - digitStart;
    if (digitCount == 0
        || digitCount > MAX_DIGIT_COUNT
        || (bytes[digitStart] == '0' && end - start > 1)) {
      return NO_INTEGER;
    }
    long value = 0;
    for (int offset = digitStart; offset < end; offset++) {
      int digit = bytes[offset] - '0';
      if (digit < 0 || digit > 9) {
        return NO_INTEGER;
      }
      value = 10 * value + digit;
    }
    return value < 0 ? NO_INTEGER : negative ? -value : value;
  }

  private void validateName(byte[] bytes, int start, int end, ColumnRole role) {
    if (start == end) {
      throw new InvalidRowException(kind.getLabel(role) + " is empty");
    }
    if (IdSpellings.isRounded(bytes, start, end)) {
      throw new InvalidRowException(
          "%s %s is a rounded number that may stand for several ids; export the column again with all digits, in a spreadsheet as text"
              .formatted(kind.getLabel(role), quoteText(Lines.decodeText(bytes, start, end))));
    }
    int offset = start;
    while (offset < end && bytes[offset] > 0) {
      offset++;
    }
    if (offset == end && end - start <= MAX_NAME_BYTES) {
      return;
    }
    String name = new String(bytes, start, end - start, StandardCharsets.UTF_8);
    // Different invalid sequences decode to the same character, which would merge two vertices.
    if (name.indexOf('\ufffd') >= 0 || name.indexOf(0) >= 0) {
      throw new InvalidRowException(
          kind.getLabel(role)
              + " "
              + quoteText(name)
              + " is not UTF-8 text; save the file as UTF-8");
    }
    if (end - start > MAX_NAME_BYTES) {
      throw new InvalidRowException(
          kind.getLabel(role)
              + " "
              + quoteText(name)
              + " is longer than "
              + MAX_NAME_BYTES
              + " bytes");
    }
  }
}
