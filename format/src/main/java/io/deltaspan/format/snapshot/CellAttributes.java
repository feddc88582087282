package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PartId;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/**
 * The part with the {@link EdgeAttribute}s of a cell's rows, by position. Each column states its
 * own encoding, so a derivation that needs more decimals still shares the other cells.
 */
public final class CellAttributes {
  /** The memory in which a value is written: the old and the new one, and three encoded copies. */
  public static final int WRITING_BYTES_PER_VALUE = 40;

  /** Replaces the decimal count of a column of doubles. */
  private static final int DOUBLES = 127;

  private CellAttributes() {}

  public static int getPartId(int cell) {
    return PartId.pack(SnapshotLayers.ATTRIBUTES, cell);
  }

  /** Encodes {@code columns}, each in the format of its attribute. */
  public static byte[] encode(List<EdgeAttribute> attributes, long[][] columns) {
    Part.Writer part = new Part.Writer();
    for (int index = 0; index < columns.length; index++) {
      EdgeAttribute attribute = attributes.get(index);
      ByteWriter section = part.openSection(getSectionName(attribute));
      section.putByte(attribute.format().float64() ? DOUBLES : attribute.format().decimalCount());
      PatchedColumn.writeLongs(section, columns[index]);
    }
    return part.encode();
  }

  /** Returns a new array with the value of each row of {@code cell}, in the attribute's format. */
  public static long[] readColumn(PartSource parts, int cell, EdgeAttribute attribute) {
    ByteReader section =
        Part.readSection(parts, getPartId(cell), getSectionName(attribute)).orElseThrow();
    int decimalCount = section.getByte();
    long[] values = PatchedColumn.readLongs(section);
    WeightFormat stored =
        decimalCount == DOUBLES ? WeightFormat.FLOAT64 : new WeightFormat(false, decimalCount);
    if (!stored.hasEncodingOf(attribute.format())) {
      Arrays.setAll(values, row -> convertValue(values[row], stored, attribute.format()));
    }
    return values;
  }

  /** Converts {@code value} to a format with at least as many decimals, or to doubles. */
  public static long convertValue(long value, WeightFormat from, WeightFormat to) {
    if (from.float64()) {
      return value;
    }
    return to.float64()
        ? Double.doubleToRawLongBits(BigDecimal.valueOf(value, from.decimalCount()).doubleValue())
        : Math.multiplyExact(value, Math.powExact(10L, to.decimalCount() - from.decimalCount()));
  }

  private static String getSectionName(EdgeAttribute attribute) {
    return "attribute." + attribute.name();
  }
}
