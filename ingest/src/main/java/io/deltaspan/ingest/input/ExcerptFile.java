package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadPreview.MissingRange;
import io.deltaspan.api.LoadPreviewRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.schema.SchemaResolver;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A client's file of which a request has some ranges. A read of any other bytes fails. */
final class ExcerptFile implements FileContent {
  private final int index;
  private final LoadPreviewRequest.Excerpt excerpt;
  private final TreeMap<Long, byte[]> rangesByOffset = new TreeMap<>();
  private @Nullable MissingRange missingRange;

  ExcerptFile(int index, LoadPreviewRequest.@Nullable Excerpt excerpt) {
    this.index = index;
    try {
      this.excerpt = Objects.requireNonNull(excerpt);
      Objects.requireNonNull(excerpt.name());
      Objects.checkIndex(excerpt.sizeBytes(), Long.MAX_VALUE);
      for (LoadPreviewRequest.Range range :
          Objects.requireNonNullElse(excerpt.ranges(), List.<LoadPreviewRequest.Range>of())) {
        rangesByOffset.put(range.offset(), Base64.getDecoder().decode(range.content()));
      }
    } catch (RuntimeException failure) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "each excerpt needs a name and size_bytes, and each of its ranges an offset and content in Base64",
          failure);
    }
  }

  /** Returns the bytes for which a read has failed. */
  @Nullable MissingRange getMissingRange() {
    return missingRange;
  }

  @Nullable Change getChange() {
    return excerpt.change();
  }

  long countReceivedBytes() {
    return rangesByOffset.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  @Override
  public String getName() {
    return excerpt.name();
  }

  @Override
  public long getSizeBytes() {
    return excerpt.sizeBytes();
  }

  @Override
  public void readFully(long offset, ByteBuffer target) {
    for (long position = offset; target.hasRemaining(); ) {
      Map.Entry<Long, byte[]> range = rangesByOffset.floorEntry(position);
      long availableBytes = range == null ? 0 : range.getKey() + range.getValue().length - position;
      if (range == null || availableBytes <= 0) {
        missingRange = selectRange(position, target.remaining());
        throw createError(getName() + " lacks " + missingRange);
      }
      int length = (int) Math.min(availableBytes, target.remaining());
      target.put(range.getValue(), (int) (position - range.getKey()), length);
      position += length;
    }
  }

  /** Asks for more than one read needs, before it too at the end, where Parquet has its footer. */
  private MissingRange selectRange(long offset, int length) {
    long end = Objects.requireNonNullElse(rangesByOffset.higherKey(offset), getSizeBytes());
    long start = offset;
    if (end == getSizeBytes() && !rangesByOffset.isEmpty()) {
      Map.Entry<Long, byte[]> last = rangesByOffset.lastEntry();
      start =
          Math.min(
              offset,
              Math.max(
                  last.getKey() + last.getValue().length, end - SchemaResolver.HEAD_SIZE_BYTES));
    }
    return new MissingRange(
        index,
        start,
        (int) Math.min(end - start, Math.max(length, SchemaResolver.HEAD_SIZE_BYTES)));
  }
}
