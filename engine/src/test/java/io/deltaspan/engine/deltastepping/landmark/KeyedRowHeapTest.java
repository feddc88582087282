package io.deltaspan.engine.deltastepping.landmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.WeightFormat;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyedRowHeapTest {
  private record Entry(long key, int row) {}

  @Test
  void removesEntriesByKeyThenRow() {
    SplittableRandom random = new SplittableRandom(1);
    KeyedRowHeap heap = new KeyedRowHeap();
    PriorityQueue<Entry> expected =
        new PriorityQueue<>(Comparator.comparingLong(Entry::key).thenComparingInt(Entry::row));
    for (int step = 0; step < 20_000 || !expected.isEmpty(); step++) {
      if (step < 20_000 && (expected.isEmpty() || random.nextInt(5) < 3)) {
        Entry entry = new Entry(random.nextLong(8) << (random.nextInt(2) * 58), random.nextInt(50));
        expected.add(entry);
        heap.addRow(entry.key(), entry.row());
      } else {
        assertThat(new Entry(heap.getFirstKey(), heap.removeFirstRow()))
            .isEqualTo(expected.remove());
      }
    }
    assertThat(heap.getFirstKey()).isEqualTo(WeightFormat.UNREACHABLE);
  }
}
