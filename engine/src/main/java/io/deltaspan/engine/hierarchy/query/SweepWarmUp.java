package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;

import com.sun.management.ThreadMXBean;
import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.VectorSupport;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceWarmUp;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.SourceBatchPart;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Makes the JIT compiler compile the sweeps before a job needs them, on small random programs.
 * Until then every vector operation allocates, and a job takes five times as long
 * (journal/sweep-warm-up.md).
 */
public final class SweepWarmUp {
  private static final int POSITION_COUNT = 1500;
  private static final int CORE_COUNT = 70;
  private static final int INPUT_COUNT = CORE_COUNT + 2;
  private static final int MAX_DEGREE = 12;

  /** Scales of the weights that select lanes of 16, 32 and 64 bits. */
  private static final long[] WEIGHT_SCALES = {1, 1 << 14, 1L << 34};

  /** A wide pass, narrow ones, and the scalar sweep. */
  private static final int[] SOURCE_COUNTS = {330, 100, 4, 1};

  /** The compiler drops a waiting method that has not run for 50 ms. */
  private static final Duration PAUSE = Duration.ofMillis(30);

  /** The compiler is done if the allocation of a round has not fallen for this long. */
  private static final Duration SETTLING_TIME = Duration.ofMillis(1500);

  private static final Set<Boolean> STARTED_KINDS = ConcurrentHashMap.newKeySet();

  private final DistanceLayout layout;
  private final SplittableRandom random = new SplittableRandom(1);

  private SweepWarmUp(boolean hasExactSums) {
    layout = hasExactSums ? DistanceLayout.ofExactSums(2, -60) : DistanceLayout.FIXED_POINT;
  }

  /**
   * Starts the warm-up of one kind of weights on a background thread. Returns false if this process
   * has done so before, or has no optimizing compiler.
   */
  public static boolean startWarmUp(boolean hasExactSums) {
    boolean isNeeded = VectorSupport.HAS_INTRINSICS && STARTED_KINDS.add(hasExactSums);
    if (isNeeded) {
      Thread.ofPlatform().name("warm-up").daemon().start(new SweepWarmUp(hasExactSums)::runRounds);
    }
    return isNeeded;
  }

  private void runRounds() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long minBytes = Long.MAX_VALUE;
    long endNanos = 0;
    do {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      runRound();
      long bytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
      if (bytes < minBytes - minBytes / 32) {
        minBytes = bytes;
        endNanos = System.nanoTime() + SETTLING_TIME.toNanos();
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    } while (System.nanoTime() - endNanos < 0);
  }

  private void runRound() {
    MultiSourceWarmUp.runRound(layout, random);
    for (long scale : layout.isFixedPoint() ? WEIGHT_SCALES : new long[] {1}) {
      SweepProgram program = createProgram(scale);
      for (int sourceCount : SOURCE_COUNTS) {
        sweepProgram(program, scale, sourceCount);
      }
    }
  }

  /** Sweeps {@code program} as a group whose one member is its inputs, and then as that member. */
  private void sweepProgram(SweepProgram program, long scale, int sourceCount) {
    int[] inputs =
        IntStream.range(0, INPUT_COUNT)
            .map(index -> index < CORE_COUNT ? index : index - CORE_COUNT + POSITION_COUNT)
            .toArray();
    GroupIndex group = new GroupIndex(program, List.of(inputs));
    UpwardSearch search =
        UpwardSearch.runSearch(
            layout,
            program,
            List.of(
                new UpwardSearch.Start(0, new long[layout.getWordCount()]),
                new UpwardSearch.Start(POSITION_COUNT / 2, new long[layout.getWordCount()]),
                new UpwardSearch.Start(POSITION_COUNT - 1, new long[layout.getWordCount()])));
    List<UpwardSearch> searches = new ArrayList<>();
    for (int source = 0; source < sourceCount; source++) {
      searches.add(source % 128 == 5 ? search : UpwardSearch.EMPTY);
    }
    BatchSweeper sweeper = BatchSweeper.getInstance(layout);
    List<byte[]> blocks = new ArrayList<>();
    for (int first = 0; first < sourceCount; first += BLOCK_WIDTH) {
      int width = Math.min(BLOCK_WIDTH, sourceCount - first);
      // Every block of BLOCK_WIDTH sources reuses the rows of the first one.
      blocks.add(
          first > 0 && width == BLOCK_WIDTH
              ? blocks.getFirst()
              : sweeper
                  .sweepGroup(
                      group, rows -> fillRows(rows, scale), searches.subList(0, width), true)
                  .getFirst());
    }
    byte[] part = sweeper.sweepCell(program, blocks, searches, Long.MAX_VALUE, () -> {});
    var _ =
        SweepTotals.addEncoded(sourceCount, List.of(SourceBatchPart.readTrailer(part))).encode();
  }

  /** Some sources reach no input, or only some. */
  private void fillRows(DistanceRows rows, long scale) {
    int wordCount = layout.getWordCount();
    for (int index = 0; index < rows.getRowCount() * rows.getWidth(); index++) {
      int source = index % rows.getWidth();
      boolean isReached = source != 7 && (source != 9 || random.nextInt(4) > 0);
      rows.getArray()[index * wordCount] =
          isReached ? scale * random.nextInt(1000, 2000) : WeightFormat.UNREACHABLE;
      if (wordCount > 1) {
        rows.getArray()[index * wordCount + 1] =
            isReached ? random.nextLong(DistanceLayout.WORD_MASK) : 0;
      }
    }
  }

  /** Returns a decoded program. In every second one, a few positions have no arcs. */
  private SweepProgram createProgram(long scale) {
    int[] slots =
        IntStream.range(0, POSITION_COUNT)
            .map(position -> position < CORE_COUNT ? position : position + INPUT_COUNT - CORE_COUNT)
            .toArray();
    int[] starts = new int[POSITION_COUNT + 1];
    IntArrayList tails = new IntArrayList();
    boolean hasUnreachable = random.nextBoolean();
    for (int position = CORE_COUNT; position < POSITION_COUNT; position++) {
      int degree = hasUnreachable && position % 100 == 0 ? 0 : random.nextInt(1, MAX_DEGREE);
      for (int arc = 0; arc < degree; arc++) {
        tails.add(random.nextInt(slots[position]));
      }
      starts[position + 1] = tails.size();
    }
    long[] weights = new long[tails.size() * layout.getWordCount()];
    Arrays.setAll(weights, _ -> scale * random.nextInt(1000));
    SweepArcs arcs = new SweepArcs(starts, tails.toIntArray(), weights, layout.getWordCount());
    int[] localIndexes = IntStream.range(0, POSITION_COUNT).toArray();
    ByteWriter output = new ByteWriter();
    new SweepProgram(
            CORE_COUNT, INPUT_COUNT, slots[POSITION_COUNT - 1] + 1, localIndexes, slots, arcs, arcs)
        .write(output);
    return SweepProgram.read(new ByteReader(output.toByteArray()), layout.getWordCount());
  }
}
