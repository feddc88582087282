package io.deltaspan.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.Futures;
import io.deltaspan.transport.exchange.ExchangeGroup;
import io.deltaspan.transport.exchange.ExchangeService;
import io.deltaspan.transport.exchange.GroupMember;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A host name that leads to a node which advertises another address. */
@Timeout(60)
class MisdirectedConnectionTest {
  private static final RpcMethod<byte[], byte[]> ECHO = RpcMethod.forBytes("echo");
  private static final Duration TIMEOUT = Duration.ofSeconds(50);

  @AutoClose private final EndpointCluster cluster = new EndpointCluster(2, 1, true);
  private final NettyEndpoint caller = cluster.getEndpoint(0);
  private final String otherName = "localhost:" + HostAndPort.parse(cluster.getAddress(1)).port();
  private final String reason = cluster.getAddress(1) + " responds at that address";

  @Test
  void runsNoHandlerOnAnotherNode() {
    AtomicInteger invocationCount = new AtomicInteger();
    cluster.getEndpoint(1).register(ECHO, _ -> new byte[invocationCount.incrementAndGet()]);
    caller.call(otherName, ECHO.allowAliases(), new byte[1], TIMEOUT).join();

    for (int length : new int[] {1, 1 << 20}) {
      assertThatThrownBy(
              () -> Futures.awaitResult(caller.call(otherName, ECHO, new byte[length], TIMEOUT)))
          .isInstanceOf(PeerUnreachableException.class)
          .hasMessageEndingWith(reason);
    }
    assertThat(invocationCount).hasValue(1);
  }

  @Test
  void abortsAnExchangeWhoseMessagesWouldReachAnotherNode() {
    List<GroupMember> members =
        List.of(cluster.getMembers().getFirst(), new GroupMember(otherName, 1));
    try (ExchangeGroup group =
        new ExchangeService(caller).openGroup(1, members, EndpointCluster.WORKER_MEMORY_BYTES)) {
      assertThatThrownBy(
              () ->
                  group
                      .getExchange(0)
                      .exchangeRecords(outbox -> outbox.beginRecord(1).putLong(7), (_, _) -> {}))
          .hasMessageEndingWith(reason);
    }
  }

  @Test
  void callsASeedByAnAliasAndResolvesItAgain() throws InterruptedException {
    cluster.getEndpoint(1).register(ECHO, request -> new byte[request.length << 10]);
    for (int length : new int[] {1 << 10, 1}) {
      assertThat(caller.call(otherName, ECHO.allowAliases(), new byte[length], TIMEOUT).join())
          .hasSize(length << 10);
    }
    // An idle connection would stay for longer than the test's timeout.
    while (caller.countConnections() > 0) {
      Thread.sleep(100);
    }
  }
}
