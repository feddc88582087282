package io.deltaspan.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.transport.connection.Handshake;
import io.deltaspan.transport.connection.LinkFaults;
import io.deltaspan.transport.connection.Message;
import io.deltaspan.transport.connection.SendQueue;
import io.deltaspan.transport.rpc.RpcMethod;
import io.deltaspan.transport.rpc.RpcServer;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class NettyEndpointTest {
  private static final RpcMethod<byte[], byte[]> ECHO = RpcMethod.forBytes("echo");
  private static final RpcMethod<Integer, byte[]> GENERATE =
      new RpcMethod<>("generate", RpcMethod.Codec.forJson(Integer.class), RpcMethod.Codec.BYTES);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  private static EndpointCluster startCluster(boolean tls) {
    EndpointCluster cluster = new EndpointCluster(2, 1, tls);
    for (int node = 0; node < 2; node++) {
      cluster.getEndpoint(node).register(ECHO, request -> request);
      cluster.getEndpoint(node).register(GENERATE, NettyEndpointTest::generateBytes);
    }
    return cluster;
  }

  private static CompletableFuture<byte[]> callEcho(EndpointCluster cluster, int length) {
    return cluster.getEndpoint(0).call(cluster.getAddress(1), ECHO, generateBytes(length), TIMEOUT);
  }

  private static void assertFailure(Future<?> call, ErrorCode code, String messagePart) {
    assertThatThrownBy(() -> Futures.awaitResult(call))
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            DeltaspanException.class, failure -> assertThat(failure.getCode()).isEqualTo(code));
  }

  @ParameterizedTest
  @CsvSource({"true,1", "false,1", "true,0"})
  void transfersPayloadsOfEverySize(boolean tls, int destination) {
    try (EndpointCluster cluster = startCluster(tls)) {
      NettyEndpoint caller = cluster.getEndpoint(0);
      String address = cluster.getAddress(destination);
      IdentityHashMap<CompletableFuture<byte[]>, Integer> lengths = new IdentityHashMap<>();
      for (int length : new int[] {0, 1, 500, 131_050, 131_072, 131_073, 20_000_000, 7}) {
        lengths.put(caller.call(address, ECHO, generateBytes(length), TIMEOUT), length);
        lengths.put(caller.call(address, GENERATE, length, TIMEOUT), length);
      }
      lengths.forEach(
          (call, length) ->
              assertThat(Arrays.mismatch(call.join(), generateBytes(length))).isEqualTo(-1));
    }
  }

  @Test
  void answersABulkCallOverItsOwnConnection() {
    try (EndpointCluster cluster = startCluster(true)) {
      RpcMethod<Integer, byte[]> bulk = GENERATE.createBulkVariant();
      cluster.getEndpoint(1).register(bulk, NettyEndpointTest::generateBytes);
      NettyEndpoint caller = cluster.getEndpoint(0);
      for (int length : new int[] {0, 131_073, 5_000_000}) {
        assertThat(caller.call(cluster.getAddress(1), bulk, length, TIMEOUT).join())
            .isEqualTo(generateBytes(length));
      }
      assertThat(caller.countConnections()).isEqualTo(1);

      caller.call(cluster.getAddress(1), GENERATE, 1, TIMEOUT).join();
      assertThat(caller.countConnections()).isEqualTo(2);
    }
  }

  @Test
  void reportsFailuresWithTheirCodes() {
    try (EndpointCluster cluster = startCluster(true)) {
      NettyEndpoint caller = cluster.getEndpoint(0);
      String address = cluster.getAddress(1);
      RpcMethod<byte[], byte[]> method = RpcMethod.forBytes("fail");
      assertFailure(
          caller.call(address, method, Message.EMPTY, TIMEOUT),
          ErrorCode.UNAVAILABLE,
          "not registered");
      cluster
          .getEndpoint(1)
          .register(
              method,
              _ -> {
                throw new DeltaspanException(ErrorCode.NOT_FOUND, "no such blob");
              });
      assertFailure(
          caller.call(address, method, Message.EMPTY, TIMEOUT),
          ErrorCode.NOT_FOUND,
          "no such blob");
      assertFailure(
          caller.call(address, ECHO, new byte[RpcServer.MAX_PAYLOAD_BYTES + 1], TIMEOUT),
          ErrorCode.TOO_LARGE,
          "the limit is");
      assertFailure(
          caller.call("no-port", ECHO, Message.EMPTY, TIMEOUT), ErrorCode.UNAVAILABLE, "HOST:PORT");
      caller.close();
      assertFailure(callEcho(cluster, 1), ErrorCode.UNAVAILABLE, "closed");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freesTheLargeResponseOfACancelledCall(boolean callerDies) throws InterruptedException {
    try (EndpointCluster cluster = startCluster(false)) {
      RpcMethod<byte[], byte[]> method = RpcMethod.forBytes("block");
      CompletableFuture<Boolean> started = new CompletableFuture<>();
      CompletableFuture<Boolean> ended = new CompletableFuture<>();
      CompletableFuture<WeakReference<byte[]>> reference = new CompletableFuture<>();
      cluster
          .getEndpoint(1)
          .register(
              method,
              _ -> {
                started.complete(true);
                ended.join();
                byte[] response = new byte[1 << 20];
                reference.complete(new WeakReference<>(response));
                return response;
              });
      var call = cluster.getEndpoint(0).call(cluster.getAddress(1), method, Message.EMPTY, TIMEOUT);
      started.join();
      call.cancel(false);
      if (callerDies) {
        cluster.getEndpoint(0).close();
      }
      ended.complete(true);
      // Half of the fetch timeout, which frees every response.
      long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
      while (!reference.join().refersTo(null) && System.nanoTime() < deadlineNanos) {
        Thread.sleep(100);
        System.gc();
      }
      assertThat(reference.join().refersTo(null)).as("the response is freed").isTrue();
      if (!callerDies) {
        assertThat(callEcho(cluster, 3).join()).hasSize(3);
      }
    }
  }

  @Test
  void keepsASlowCallAliveAndTimesOutAnother() throws InterruptedException {
    try (EndpointCluster cluster = startCluster(true)) {
      RpcMethod<byte[], byte[]> method = RpcMethod.forBytes("block");
      CompletableFuture<byte[]> response = new CompletableFuture<>();
      cluster.getEndpoint(1).register(method, _ -> response.join());
      NettyEndpoint caller = cluster.getEndpoint(0);
      String address = cluster.getAddress(1);
      var slowCall = caller.call(address, method, Message.EMPTY, TIMEOUT);
      var expiringCall = caller.call(address, method, Message.EMPTY, Duration.ofSeconds(6));
      assertThat(callEcho(cluster, 3).join()).hasSize(3);
      assertFailure(expiringCall, ErrorCode.UNAVAILABLE, "timed out");
      response.complete(new byte[2]);
      assertThat(slowCall.join()).hasSize(2);
    }
  }

  @Test
  void reconnectsToARestartedPeer() {
    try (EndpointCluster cluster = startCluster(true)) {
      String address = cluster.getAddress(1);
      assertThat(callEcho(cluster, 1).join()).hasSize(1);
      cluster.blockLink(1, 0);
      var pendingCall = callEcho(cluster, 1);
      cluster.getEndpoint(1).close();
      assertFailure(pendingCall, ErrorCode.UNAVAILABLE, "cannot reach " + address);
      try (var restarted =
          NettyEndpoint.start(address, address, EndpointCluster.CREDENTIALS, true, 1, 1)) {
        restarted.register(ECHO, request -> request);
        assertThat(callEcho(cluster, 2).join()).hasSize(2);
      }
    }
  }

  @Test
  void dropsASilentConnectionAndRecoversAfterTheHeal(@TempDir Path directory) throws IOException {
    try (EndpointCluster cluster = startCluster(true)) {
      assertThat(callEcho(cluster, 1).join()).hasSize(1);
      Path file = Files.writeString(directory.resolve("faults"), cluster.getAddress(0) + "\n");
      LinkFaults.watchFile(cluster.getEndpoint(1), file);
      assertFailure(callEcho(cluster, 1), ErrorCode.UNAVAILABLE, "no response");
      var heldCall = callEcho(cluster, 1_000_000);
      Files.writeString(file, cluster.getAddress(0) + " 20\n");
      assertThat(heldCall.join()).isEqualTo(generateBytes(1_000_000));
    }
  }

  @Test
  void replacesAllConnectionsOnceOneIsFoundDropped() throws InterruptedException {
    try (EndpointCluster cluster = startCluster(false)) {
      int bulkLength = 1 << 20;
      callEcho(cluster, 1).join();
      callEcho(cluster, bulkLength).join();
      Thread.sleep(500);
      LinkFaults drop = new LinkFaults(Set.of(), Map.of(), 0, 0, System.currentTimeMillis());
      cluster.getEndpoint(0).setLinkFaults(drop);
      cluster.getEndpoint(1).setLinkFaults(drop);

      assertFailure(callEcho(cluster, 1), ErrorCode.UNAVAILABLE, "cannot reach");

      assertThat(callEcho(cluster, bulkLength).join()).hasSize(bulkLength);
    }
  }

  /** Node 2 shows that new connections work, while node 1 only gets no processor time. */
  @Test
  void keepsTheConnectionToAPausedPeerWhenAnotherPeerConnects() throws InterruptedException {
    try (EndpointCluster cluster = new EndpointCluster(3, 1, false)) {
      cluster.getEndpoint(0).register(ECHO, request -> request);
      cluster.getEndpoint(1).register(ECHO, request -> request);
      callEcho(cluster, 1).join();
      Thread.sleep(500);
      CompletableFuture<Void> resumption = new CompletableFuture<>();
      var _ = cluster.getEndpoint(1).getNetwork().scheduleOnce(resumption::join, Duration.ZERO);
      CompletableFuture<byte[]> call;
      try {
        Thread.sleep(500);
        call = callEcho(cluster, 1);
        var _ = cluster.getEndpoint(2).call(cluster.getAddress(0), ECHO, new byte[1], TIMEOUT);
        Thread.sleep(1000);
      } finally {
        resumption.complete(null);
      }
      assertThat(call.join()).hasSize(1);
    }
  }

  @Test
  void urgentCallOvertakesQueuedCalls() {
    try (EndpointCluster cluster = startCluster(false)) {
      RpcMethod<byte[], byte[]> urgent =
          new RpcMethod<>(ECHO.name(), ECHO.requestCodec(), ECHO.responseCodec(), true, false);
      callEcho(cluster, 1).join();
      cluster.getEndpoint(0).setLinkFaults(new LinkFaults(Set.of(), Map.of(), 1_000_000, 0, 0));
      var calls = Stream.generate(() -> callEcho(cluster, 100_000)).limit(200).toList();
      cluster.getEndpoint(0).call(cluster.getAddress(1), urgent, new byte[1], TIMEOUT).join();
      assertThat(calls.stream().filter(CompletableFuture::isDone).count())
          .as("calls that ended before the urgent one")
          .isLessThan(calls.size() / 2);
    }
  }

  @Test
  void completesTheHandshakeOverADelayedLink() {
    try (EndpointCluster cluster = startCluster(true)) {
      Map<String, Duration> delays = Map.of(cluster.getAddress(1), Duration.ofMillis(100));
      cluster.getEndpoint(0).setLinkFaults(new LinkFaults(Set.of(), delays));
      assertThat(callEcho(cluster, 1).join()).hasSize(1);
    }
  }

  @Test
  void avoidsAConnectionThatDiedSilentlyOnceItIsRetired() throws IOException {
    try (EndpointCluster cluster = startCluster(true);
        PowerLossProxy proxy = new PowerLossProxy(cluster.getAddress(1))) {
      // The callee must advertise the address that is called.
      cluster.getEndpoint(1).getNetwork().listen("127.0.0.1:0", proxy.getAddress());
      NettyEndpoint caller = cluster.getEndpoint(0);
      Supplier<CompletableFuture<byte[]>> echo =
          () -> caller.call(proxy.getAddress(), ECHO, new byte[1], TIMEOUT);
      assertThat(echo.get().join()).hasSize(1);

      proxy.forgetConnections();
      assertThat(caller.countConnections()).isEqualTo(1);
      assertFailure(echo.get(), ErrorCode.UNAVAILABLE, "cannot reach " + proxy.getAddress());
      assertThat(echo.get().join()).hasSize(1);

      proxy.forgetConnections();
      caller.retireConnections(proxy.getAddress());
      assertThat(echo.get().join()).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"false,different cluster credentials", "true,SSL"})
  void refusesAPeerWithOtherCredentials(boolean hasOtherCertificate, String messagePart) {
    ClusterCredentials own = EndpointCluster.CREDENTIALS;
    ClusterCredentials keys = hasOtherCertificate ? ClusterCredentials.generate() : own;
    ClusterCredentials other =
        new ClusterCredentials(
            own.clusterId(),
            hasOtherCertificate ? own.clusterSecret() : "other secret",
            own.clientToken(),
            keys.certificatePem(),
            keys.privateKeyPem());
    try (EndpointCluster cluster = startCluster(true);
        var foreignEndpoint =
            NettyEndpoint.start("127.0.0.1:0", "127.0.0.1:0", other, true, 1, 1)) {
      assertFailure(
          foreignEndpoint.call(cluster.getAddress(1), ECHO, Message.EMPTY, TIMEOUT),
          ErrorCode.UNAVAILABLE,
          messagePart);
    }
  }

  @Test
  void closesOnlyTheConnectionThatSendsInvalidInput() throws IOException {
    Message hello = new Handshake(EndpointCluster.CREDENTIALS).createHello("127.0.0.1:0");
    byte[] requestHeader = new ByteWriter().putLong(1).putString("record").toByteArray();
    Message request = new Message(Message.Type.REQUEST, requestHeader, Message.EMPTY);
    Message wrongProof = new Message(Message.Type.PROOF, Message.EMPTY, new byte[32]);
    List<byte[]> inputs =
        List.of(
            generateBytes(4096),
            new ByteWriter().putInt(1 << 20).putByte(0).putByte(0).toByteArray(),
            encodeMessages(request),
            encodeMessages(hello, request),
            encodeMessages(hello, wrongProof, request));
    try (EndpointCluster cluster = startCluster(false)) {
      AtomicInteger invocationCount = new AtomicInteger();
      cluster
          .getEndpoint(1)
          .register(RpcMethod.forBytes("record"), _ -> new byte[invocationCount.incrementAndGet()]);
      for (byte[] input : inputs) {
        try (Socket socket = new Socket()) {
          socket.connect(HostAndPort.parse(cluster.getAddress(1)).resolveAddress());
          socket.setSoTimeout(8_000);
          socket.getOutputStream().write(input);
          socket.getInputStream().readAllBytes();
        } catch (SocketException reset) {
          assertThat(reset).hasMessageContaining("reset");
        }
        assertThat(callEcho(cluster, 5).join()).hasSize(5);
      }
      assertThat(invocationCount).hasValue(0);
    }
  }

  private static byte[] encodeMessages(Message... messages) {
    ByteWriter output = new ByteWriter();
    for (Message message : messages) {
      output.putInt(message.length()).putByte(message.header().length);
      output.putByte(SendQueue.encodeType(message.type()));
      output.putBytes(message.header(), 0, message.header().length);
      output.putBytes(message.payload(), 0, message.length());
    }
    return output.toByteArray();
  }
}
