package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.simd.RowCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one cell or group for {@code sourceCount} consecutive sources.
 *
 * @param referenceRows the complete rows that replace the omitted baselines with the same id
 */
record InputRows(
    List<BlockRows> blocks, int blockWidth, int sourceCount, @Nullable InputRows referenceRows) {
  InputRows(List<BlockRows> blocks, int blockWidth, int sourceCount) {
    this(blocks, blockWidth, sourceCount, null);
  }

  /** Returns the rows of {@link DistanceRows#BLOCK_WIDTH} sources per encoded block. */
  static InputRows fromEncoded(List<byte[]> blocks, int sourceCount) {
    return new InputRows(
        blocks.stream().map(rows -> BlockRows.createComplete(BlockRows.NO_BASELINE, rows)).toList(),
        DistanceRows.BLOCK_WIDTH,
        sourceCount);
  }

  /** Returns, for each source, the baseline that its rows equal, or {@code NO_BASELINE}. */
  long[] listBaselineIds() {
    long[] ids = new long[sourceCount];
    Arrays.setAll(ids, source -> blocks.get(source / blockWidth).baselineId());
    for (int block = 0; block < blocks.size(); block++) {
      for (int source : blocks.get(block).changedSources()) {
        ids[block * blockWidth + source] = BlockRows.NO_BASELINE;
      }
    }
    return ids;
  }

  /** Returns the ascending sources whose rows are not known to equal {@code baselineId}'s. */
  int[] listSourcesOutside(long baselineId) {
    long[] ids = listBaselineIds();
    return IntStream.range(0, sourceCount).filter(source -> ids[source] != baselineId).toArray();
  }

  /** Returns whether the rows of {@code source} are in an omitted baseline. */
  boolean lacksRows(int source) {
    BlockRows block = blocks.get(source / blockWidth);
    return block.baseline() == null
        && Arrays.binarySearch(block.changedSources(), source % blockWidth) < 0;
  }

  /** Fills {@code output} with the columns of the ascending {@code sources}. */
  void loadRows(int[] sources, DistanceRows output) {
    int[] lanes = IntStream.range(0, sources.length).toArray();
    if (referenceRows == null) {
      loadLanes(sources, lanes, output);
      return;
    }
    int[] lackingLanes = Arrays.stream(lanes).filter(lane -> lacksRows(sources[lane])).toArray();
    int[] ownLanes = Arrays.stream(lanes).filter(lane -> !lacksRows(sources[lane])).toArray();
    referenceRows.loadLanes(sources, lackingLanes, output);
    loadLanes(sources, ownLanes, output);
  }

  /** Fills the ascending {@code lanes} of {@code output}, each with its one of {@code sources}. */
  private void loadLanes(int[] sources, int[] lanes, DistanceRows output) {
    int end = sources[sources.length - 1] + 1;
    List<BlockRows> used = blocks.subList(sources[0] / blockWidth, Math.ceilDiv(end, blockWidth));
    if (lanes.length == sources.length
        && sources[0] % blockWidth == 0
        && end - sources[0] == sources.length
        && (end % blockWidth == 0 || end == sourceCount)
        && used.stream().allMatch(block -> block.changedSources().length == 0)) {
      RowCodec.decodeBlocks(
          used.stream().map(block -> Objects.requireNonNull(block.baseline())).toList(),
          blockWidth,
          output);
      return;
    }
    for (int index = 0; index < lanes.length; ) {
      index = loadBlock(sources, lanes, index, output);
    }
  }

  /** Loads the lanes from {@code firstIndex} that are in one block, and returns the next index. */
  private int loadBlock(int[] sources, int[] lanes, int firstIndex, DistanceRows output) {
    int firstSource = sources[lanes[firstIndex]] / blockWidth * blockWidth;
    BlockRows block = blocks.get(firstSource / blockWidth);
    IntArrayList changedColumns = new IntArrayList();
    IntArrayList changedLanes = new IntArrayList();
    IntArrayList baselineColumns = new IntArrayList();
    IntArrayList baselineLanes = new IntArrayList();
    int index = firstIndex;
    for (; index < lanes.length && sources[lanes[index]] < firstSource + blockWidth; index++) {
      int lane = lanes[index];
      int column = Arrays.binarySearch(block.changedSources(), sources[lane] - firstSource);
      if (column >= 0) {
        changedColumns.add(column);
        changedLanes.add(lane);
      } else {
        baselineColumns.add(sources[lane] - firstSource);
        baselineLanes.add(lane);
      }
    }
    if (!changedLanes.isEmpty()) {
      RowCodec.decodeColumns(
          block.changedRows(),
          block.changedSources().length,
          changedColumns.toIntArray(),
          output,
          changedLanes.toIntArray());
    }
    if (!baselineLanes.isEmpty()) {
      RowCodec.decodeColumns(
          Objects.requireNonNull(block.baseline()),
          Math.min(blockWidth, sourceCount - firstSource),
          baselineColumns.toIntArray(),
          output,
          baselineLanes.toIntArray());
    }
    return index;
  }
}
