package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillStoreTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {0, 300_000, Long.MAX_VALUE})
  void returnsWhatWasAppendedUnderAnyLimit(long limitBytes) {
    SplittableRandom random = new SplittableRandom(limitBytes);
    try (SpillStore store = new SpillStore(directory)) {
      store.setHeapLimit(limitBytes);
      List<SpillBuffer> buffers = Stream.generate(store::createBuffer).limit(5).toList();
      List<ByteWriter> expected = Stream.generate(ByteWriter::new).limit(5).toList();
      for (int step = 0; step < 400; step++) {
        int index = random.nextInt(buffers.size());
        byte[] bytes = new byte[random.nextInt(150_000) + 1];
        random.nextBytes(bytes);
        buffers.get(index).appendBytes(bytes, 1, bytes.length - 1);
        expected.get(index).putBytes(bytes, 1, bytes.length - 1);
        if (random.nextInt(4) == 0) {
          assertThat(
                  Arrays.mismatch(
                      buffers.get(index).takeBytes(), expected.get(index).toByteArray()))
              .isEqualTo(-1);
          expected.get(index).clear();
        }
      }
      assertThat(store.getSpilledBytes() > 0).isEqualTo(limitBytes != Long.MAX_VALUE);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void lowerLimitSpillsStoredPages() {
    long[] values = new SplittableRandom(1).longs(100_000).toArray();
    try (SpillStore store = new SpillStore(directory)) {
      SpillBuffer buffer = store.storeLongs(values);
      assertThat(store.getSpilledBytes()).isZero();
      store.setHeapLimit(100_000);
      assertThat(store.getSpilledBytes()).isGreaterThan(700_000);
      assertThat(buffer.readLongs()).isEqualTo(values);
    }
  }

  @Test
  void missingDirectoryIsUnavailable() {
    try (SpillStore store = new SpillStore(directory.resolve("missing"))) {
      store.setHeapLimit(0);
      assertThatThrownBy(() -> store.storeLongs(new long[] {1}))
          .isInstanceOfSatisfying(
              DeltaspanException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
  }
}
