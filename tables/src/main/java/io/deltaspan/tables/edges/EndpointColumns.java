package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.InvalidRowException.quoteText;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.TextIds;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sources and targets of one chunk, kept as written until all chunks have been seen and an id
 * type is chosen. An integer in plain digits is stored as itself. Any other id is a name, stored as
 * the complement of its offset in a buffer of length-prefixed UTF-8.
 */
public final class EndpointColumns {
  public static final int MAX_NAME_BYTES = 1024;

  private static final int MAX_DIGIT_COUNT = 19;
  private static final int LENGTH_BYTES = 2;
  private static final long NO_INTEGER = -1;

  /** An id that is no integer, described by its column and text. */
  public record Name(int row, String description) {}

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
  private boolean hasMissingValue;

  EndpointColumns(int capacity) {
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

  void discardRows() {
    var _ = sourceColumn.takeValues();
    var _ = targetColumn.takeValues();
    if (stored != null) {
      stored.names().clear();
    }
  }

  /** Returns these columns, or a copy on the heap if they are in a store. */
  private EndpointColumns readUnpacked() {
    if (stored == null) {
      return this;
    }
    EndpointColumns copy = new EndpointColumns(0);
    copy.sources.addAll(sourceColumn.getValues());
    copy.targets.addAll(targetColumn.getValues());
    byte[] bytes = stored.names().readBytes();
    copy.names.putBytes(bytes, 0, bytes.length);
    return copy;
  }

  private boolean hasNames() {
    return (stored == null ? names.getSize() : stored.names().getSize()) > 0;
  }

  long encodeId(String id, ColumnRole role) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return encodeId(bytes, 0, bytes.length, role);
  }

  /** Returns the value that stands for the id in {@code bytes[start, end)}. */
  long encodeId(byte[] bytes, int start, int end, ColumnRole role) {
    long integer = parseInteger(bytes, start, end);
    if (integer != NO_INTEGER) {
      return integer;
    }
    validateName(bytes, start, end, role);
    hasMissingValue = hasMissingValue || NullMarkers.mayBeMissing(bytes, start, end);
    return appendName(bytes, start, end);
  }

  /** Returns the first name that could not be a misprinted integer or a missing value. */
  public Optional<Name> findText() {
    return findName(name -> !NumberParser.isAmbiguousId(name));
  }

  /** Returns the first name that programs print for a missing value, such as NULL. */
  public Optional<Name> findMissingValue() {
    return hasMissingValue ? findName(NullMarkers::mayBeMissing) : Optional.empty();
  }

  public Optional<Name> findName() {
    return findName(_ -> true);
  }

  /** Replaces names such as 12.0 by their integers; with {@code anyNotation} also 1e+05. */
  public void convertToIntegers(boolean anyNotation) {
    Function<String, OptionalLong> parser =
        anyNotation ? NumberParser::findIntegralId : NumberParser::findPrintedDoubleId;
    if (hasNames()) {
      replaceValues(value -> value >= 0 ? value : parser.apply(getName(value)).orElse(value));
    }
  }

  /** Replaces integers by names of their digits. */
  public void convertToNames() {
    replaceValues(
        value -> {
          if (value < 0) {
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

  private Optional<Name> findName(Predicate<String> condition) {
    return hasNames() ? readUnpacked().scanNames(condition) : Optional.empty();
  }

  private Optional<Name> scanNames(Predicate<String> condition) {
    for (int row = 0; row < sources.size(); row++) {
      long source = sources.getLong(row);
      long target = targets.getLong(row);
      if (source < 0 && condition.test(getName(source))) {
        return Optional.of(new Name(row, "source " + quoteText(getName(source))));
      }
      if (target < 0 && condition.test(getName(target))) {
        return Optional.of(new Name(row, "target " + quoteText(getName(target))));
      }
    }
    return Optional.empty();
  }

  private long appendName(byte[] bytes, int start, int end) {
    int offset = names.getSize();
    int length = end - start;
    names.putByte(length).putByte(length >>> Byte.SIZE).putBytes(bytes, start, length);
    return ~offset;
  }

  private String getName(long value) {
    int start = getStart(value);
    return new String(names.getArray(), start, getEnd(value) - start, StandardCharsets.UTF_8);
  }

  private static int getStart(long value) {
    return (int) ~value + LENGTH_BYTES;
  }

  private int getEnd(long value) {
    byte[] bytes = names.getArray();
    int offset = (int) ~value;
    return getStart(value) + ((bytes[offset] & 0xff) | bytes[offset + 1] << Byte.SIZE);
  }

  private static long parseInteger(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length == 0 || length > MAX_DIGIT_COUNT || (bytes[start] == '0' && length > 1)) {
      return NO_INTEGER;
    }
    long value = 0;
    for (int offset = start; offset < end; offset++) {
      int digit = bytes[offset] - '0';
      if (digit < 0 || digit > 9) {
        return NO_INTEGER;
      }
      value = 10 * value + digit;
    }
    return Math.max(value, NO_INTEGER);
  }

  private static void validateName(byte[] bytes, int start, int end, ColumnRole role) {
    if (start == end) {
      throw new InvalidRowException(role.getName() + " is empty");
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
          role.getName() + " " + quoteText(name) + " is not UTF-8 text; save the file as UTF-8");
    }
    if (end - start > MAX_NAME_BYTES) {
      throw new InvalidRowException(
          role.getName() + " " + quoteText(name) + " is longer than " + MAX_NAME_BYTES + " bytes");
    }
  }
}
