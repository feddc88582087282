package io.deltaspan.control.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.control.protocol.HealthProtocol;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.connection.LinkFaults;
import io.deltaspan.transport.rpc.RpcMethod;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The measurements of a node, over real sockets, while its I/O thread is busy. */
class BusyEndpointTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ClusterCredentials credentials = ClusterCredentials.generate();
  private final NettyEndpoint node = startEndpoint();
  private final NettyEndpoint peer = startEndpoint();

  @AfterEach
  void closeEndpoints() {
    node.close();
    peer.close();
  }

  @Test
  void doesNotTakeItsOwnDelayForABrokenLink() {
    assertThat(node.testConnection(peer.getAddress(), TIMEOUT)).succeedsWithin(TIMEOUT);
    assertThat(node.call(peer.getAddress(), HealthProtocol.ECHO, new byte[0], TIMEOUT))
        .succeedsWithin(TIMEOUT);
    node.setTimeoutScale(3);
    blockIoThread();

    assertThat(findUnreachable()).isEmpty();
  }

  @Test
  void findsABrokenLinkAlthoughItIsBusy() {
    peer.setLinkFaults(new LinkFaults(Set.of(node.getAddress()), Map.of()));
    blockIoThread();

    assertThat(findUnreachable()).containsExactly(peer.getAddress());
    assertThat(node.testConnection(peer.getAddress(), Duration.ofMillis(200)))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("cannot reach");
  }

  @Test
  void doesNotConfirmThatItIsIdle() {
    blockIoThread();

    assertThatThrownBy(() -> callNode(HealthProtocol.CONFIRM_IDLE, true))
        .hasMessageContaining("is busy");
  }

  @Test
  void confirmsThatItCouldAcceptAConnectionAfterAShortDelay() {
    node.setTimeoutScale(3);
    blockIoThread(Duration.ofMillis(500));

    assertThat(callNode(HealthProtocol.CONFIRM_IDLE, true)).isTrue();
  }

  private NettyEndpoint startEndpoint() {
    NettyEndpoint endpoint =
        NettyEndpoint.start("127.0.0.1:0", "127.0.0.1:0", credentials, false, 1, 1);
    var _ = new HealthAgent(endpoint, null);
    return endpoint;
  }

  private void blockIoThread() {
    blockIoThread(Duration.ofSeconds(2));
  }

  /** Returns once the node's I/O thread is blocked, as it is for {@code duration}. */
  private void blockIoThread(Duration duration) {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    Runnable block =
        () -> {
          start.complete(true);
          LockSupport.parkNanos(duration.toNanos());
        };
    var _ = node.getNetwork().scheduleOnce(block, Duration.ZERO);
    start.join();
  }

  private String[] findUnreachable() {
    return callNode(HealthProtocol.FIND_UNREACHABLE, new String[] {peer.getAddress()});
  }

  private <Q, R> R callNode(RpcMethod<Q, R> method, Q request) {
    return node.call(node.getAddress(), method, request, TIMEOUT).join();
  }
}
