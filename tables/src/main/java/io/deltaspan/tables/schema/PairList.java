package io.deltaspan.tables.schema;

import io.deltaspan.format.WeightFormat;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table of {@code source,vertex} or {@code source,vertex,demand}, in any format that
 * an edge list may have.
 *
 * @param ids distinct, and normalized as in an {@link IdList}
 * @param sources by row, an index into {@code ids}; so are {@code vertices}
 * @param demands by row; empty if they were not read
 * @param demandFormat holds any sum of the demands exactly
 * @param locator names the file and the line of a row
 * @param notes the skipped lines and the columns
 */
public record PairList(
    List<String> ids,
    int[] sources,
    int[] vertices,
    long[] demands,
    WeightFormat demandFormat,
    IntFunction<String> locator,
    List<String> notes) {
  /**
   * How to read one file.
   *
   * @param isInbound whether the job's routes lead from the vertices to the sources
   * @param isPiped whether the file came from a pipe, whose text must end with a newline
   */
  public record Options(
      boolean hasDemands,
      boolean isInbound,
      boolean isPiped,
      List<String> columns,
      @Nullable String decimalSeparator,
      TableOptions table) {}

  /**
   * Reads a whole file. Throws INVALID_INPUT if it is ambiguous, has a bad row or has none.
   *
   * @param idTypeQuery whether the snapshot has text ids; called only if that matters
   * @param memoryListener gets the bytes of heap that the reading needs, before it takes much more
   */
  public static PairList readFile(
      String fileName,
      InputStream input,
      Options options,
      BooleanSupplier idTypeQuery,
      LongConsumer memoryListener)
      throws IOException {
    return new PairReader(fileName, options, idTypeQuery, memoryListener).readFile(input);
  }
}
