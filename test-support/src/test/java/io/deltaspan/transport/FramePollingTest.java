package io.deltaspan.transport;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.testing.LocalWorkers;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FramePollingTest {
  private static final int RECORD_BYTES = 64 << 10;

  /** The records exceed the largest window. */
  private static final int RECORD_COUNT = 80;

  @Test
  void letsASenderFinishWhileItsReceiverStillProduces() {
    AtomicBoolean hasSent = new AtomicBoolean();
    List<Long> receivedBytes =
        LocalWorkers.run(
            2,
            1,
            exchange -> {
              long[] byteCount = {0};
              exchange.exchangeRecords(
                  outbox -> {
                    if (exchange.getRank() == 0) {
                      for (int index = 0; index < RECORD_COUNT; index++) {
                        outbox.beginRecord(1).putZeros(RECORD_BYTES);
                      }
                      hasSent.set(true);
                    } else {
                      waitUntil(
                          "rank 0 has sent all records",
                          () -> {
                            outbox.pollFrames();
                            return hasSent.get();
                          });
                      outbox.beginRecord(0).putByte(1);
                    }
                  },
                  (_, records) -> byteCount[0] += records.getBytes(records.getRemaining()).length);
              return byteCount[0];
            });
    assertThat(receivedBytes).containsExactly(1L, (long) RECORD_COUNT * RECORD_BYTES);
  }
}
