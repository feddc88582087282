package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.hierarchy.BoundaryAddresses.StoredGraph;
import io.deltaspan.format.PartSink;
import io.deltaspan.format.index.IndexSections;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The stored top graph of an index without open groups, with each group's share cut into stripes.
 * Only an index of a release before 0.3.0 is read this way (journal/top-broadcast.md).
 *
 * @param top the last level, after whose parts the stripes follow
 * @param stripeCount per group
 */
public record TopGraphStripes(IndexLevel top, int stripeCount) {
  /** These two are part of the format of releases before 0.3.0. */
  private static final int MEMORY_BYTES_PER_STRIPE = 512 << 10;

  private static final int MAX_STRIPE_COUNT = 32;

  /** Returns the stripes per group of a top graph of {@code memoryBytes}. */
  public static int countStripes(long memoryBytes, int groupCount) {
    long stripeCount = Math.min(MAX_STRIPE_COUNT, memoryBytes / MEMORY_BYTES_PER_STRIPE);
    return (int) Math.max(1, stripeCount / groupCount);
  }

  /** Cuts a group's encoded core into the parts from {@code firstPart}. */
  public static void writeGroup(PartSink sink, int firstPart, int stripeCount, byte[] content) {
    long size = content.length;
    for (int stripe = 0; stripe < stripeCount; stripe++) {
      int from = (int) (size * stripe / stripeCount);
      int to = (int) (size * (stripe + 1) / stripeCount);
      sink.writePart(firstPart + stripe, Arrays.copyOfRange(content, from, to));
    }
  }

  /** Reads many stripes at once, since each may need a new connection. */
  StoredGraph readGroup(PartBroadcast broadcast, int group, boolean reverses) {
    int firstPart = top.getEndPart() + group * stripeCount;
    ByteWriter content = new ByteWriter();
    for (byte[] stripe :
        mapConcurrently(stripeCount, index -> broadcast.readPart(firstPart + index))) {
      content.putBytes(stripe, 0, stripe.length);
    }
    return decodeGraph(content.toByteArray(), reverses);
  }

  static <T> List<T> mapConcurrently(int count, Function<Integer, T> function) {
    return IntStream.range(0, count)
        .boxed()
        .gather(Gatherers.mapConcurrent(MAX_STRIPE_COUNT, function))
        .toList();
  }

  /** Version 1 is the bare graph, whose first byte is 0 or 1. */
  private static StoredGraph decodeGraph(byte[] content, boolean reverses) {
    return content[0] <= 1
        ? new StoredGraph(CoreCell.readGraph(new ByteReader(content), 1, reverses), null)
        : StoredGraph.read(IndexSections.open(content, "top graph"), reverses);
  }
}
