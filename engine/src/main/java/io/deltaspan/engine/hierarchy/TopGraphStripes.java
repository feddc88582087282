package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.deltastepping.single.MergedGraph;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexSections;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The stored top graph. Up to 128 nodes read all of it at once, so each group's share is cut into
 * stripes, whose parts lie on different machines (journal/index-levels.md).
 *
 * @param top the last level, after whose parts the stripes follow
 */
public record TopGraphStripes(IndexLevel top) {
  /** These two are part of the stored format. */
  private static final int MEMORY_BYTES_PER_STRIPE = 512 << 10;

  private static final int MAX_STRIPE_COUNT = 32;

  private int countStripesPerGroup() {
    long stripeCount = Math.min(MAX_STRIPE_COUNT, top.remainingBytes() / MEMORY_BYTES_PER_STRIPE);
    return (int) Math.max(1, stripeCount / top.groups().countGroups());
  }

  public void writeGroup(Worker worker, CoreCell remaining, boolean directed) {
    byte[] content = remaining.writeGraph(directed).encode();
    int stripeCount = countStripesPerGroup();
    int firstPart = top.getEndPart() + remaining.layout().cellIndex() * stripeCount;
    long size = content.length;
    for (int stripe = 0; stripe < stripeCount; stripe++) {
      int from = (int) (size * stripe / stripeCount);
      int to = (int) (size * (stripe + 1) / stripeCount);
      worker.writePart(firstPart + stripe, Arrays.copyOfRange(content, from, to));
    }
  }

  /** Reads many stripes at once, since each may need a new connection, and decodes in parallel. */
  MergedGraph readGraph(PartSource indexParts) {
    return new MergedGraph(
        mapConcurrently(top.groups().countGroups(), group -> readGroup(indexParts, group)));
  }

  private SearchGraph readGroup(PartSource indexParts, int group) {
    int stripeCount = countStripesPerGroup();
    int firstPart = top.getEndPart() + group * stripeCount;
    ByteWriter content = new ByteWriter();
    for (byte[] stripe :
        mapConcurrently(stripeCount, index -> indexParts.readPart(firstPart + index))) {
      content.putBytes(stripe, 0, stripe.length);
    }
    return decodeGraph(content.toByteArray());
  }

  private static <T> List<T> mapConcurrently(int count, Function<Integer, T> function) {
    return IntStream.range(0, count)
        .boxed()
        .gather(Gatherers.mapConcurrent(MAX_STRIPE_COUNT, function))
        .toList();
  }

  /** Version 1 is the bare graph, whose first byte is 0 or 1. */
  private static SearchGraph decodeGraph(byte[] content) {
    return content[0] <= 1
        ? CoreCell.readGraph(new ByteReader(content), 1)
        : CoreCell.readGraph(IndexSections.open(content, "top graph"));
  }
}
