package io.deltaspan.transport.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NetworkTest {
  @Test
  void repeatsAPeriodicTaskAfterAnOutOfMemoryError() throws InterruptedException {
    CountDownLatch runs = new CountDownLatch(2);
    Runnable task =
        () -> {
          runs.countDown();
          if (runs.getCount() > 0) {
            throw new OutOfMemoryError("injected");
          }
        };
    try (NettyEndpoint endpoint =
        NettyEndpoint.start(
            "127.0.0.1:0", "127.0.0.1:0", ClusterCredentials.generate(), false, 1, 1)) {
      var _ = endpoint.getNetwork().schedulePeriodically(task, Duration.ofMillis(1));
      assertThat(runs.await(20, TimeUnit.SECONDS)).isTrue();
    }
  }
}
