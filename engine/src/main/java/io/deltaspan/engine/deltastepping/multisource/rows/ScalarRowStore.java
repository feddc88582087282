package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.DistanceLayout;

/** Rows of any {@link DistanceLayout} without padding. A column is one lane. */
final class ScalarRowStore extends LongRowStore {
  ScalarRowStore(RowFormat format, int rowCount) {
    super(format, rowCount);
  }

  @Override
  public int relaxColumn(RelaxationList list, int lane) {
    int count = 0;
    DistanceLayout layout = format.layout();
    if (wordCount > 1) {
      return relaxWords(list, lane);
    }
    for (int arc = 0, end = list.size; arc < end; arc++) {
      int head = findIndex((int) list.arcs[arc]) + lane;
      long tail = values[findIndex(list.tails[arc]) + lane];
      long gain = (tail == UNREACHABLE ? tail : layout.add(tail, list.words[arc])) - values[head];
      values[head] += gain & gain >> 63;
      count = list.addImprovement(count, (int) list.arcs[arc], gain >>> 63 << lane);
    }
    return count;
  }

  private int relaxWords(RelaxationList list, int lane) {
    int count = 0;
    DistanceLayout layout = format.layout();
    long[] sum = new long[wordCount];
    long[] current = new long[wordCount];
    for (int arc = 0, end = list.size; arc < end; arc++) {
      loadDistance(findIndex(list.tails[arc]) + lane, sum, 0);
      if (sum[0] != UNREACHABLE) {
        layout.addDistances(sum, 0, list.words, arc, sum, 0);
        loadDistance(findIndex((int) list.arcs[arc]) + lane, current, 0);
        if (layout.compareDistances(sum, 0, current, 0) < 0) {
          setDistance((int) list.arcs[arc], lane, sum);
          count = list.addImprovement(count, (int) list.arcs[arc], 1L << lane);
        }
      }
    }
    return count;
  }
}
