package io.deltaspan.transport.connection;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.transport.HostAndPort;
import io.deltaspan.transport.tls.ClusterCredentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Gatherers;
import javax.net.SocketFactory;
import javax.net.ssl.SSLException;

/**
 * Finds the nodes of this cluster that run an earlier protocol. Such a node closes the connection
 * of a current one without a reason, but answers a hello of its own version with a proof of the
 * cluster secret. The probe ends there, so the node handles no request.
 */
public final class PreviousReleaseProbe {
  /** What a probe found at an address. */
  public enum Outcome {
    /** A node of this cluster runs an earlier release. */
    RUNNING,
    /** The connection is refused, or something else answers. */
    ABSENT,
    /** The connection is accepted and gets no answer, as with a paused process. */
    SILENT,
    /** The machine does not respond: it is off, or cut off. */
    UNREACHABLE
  }

  private static final int MAX_CONCURRENT_PROBES = 64;

  private PreviousReleaseProbe() {}

  /** Returns what each of {@code addresses} shows within {@code timeout}, in their order. */
  public static Map<String, Outcome> probeNodes(
      Collection<String> addresses, ClusterCredentials credentials, boolean tls, Duration timeout) {
    SocketFactory sockets = tls ? createTlsSocketFactory() : SocketFactory.getDefault();
    int timeoutMillis = Math.toIntExact(timeout.toMillis());
    Map<String, Outcome> outcomes = new LinkedHashMap<>();
    addresses.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_PROBES,
                address -> Map.entry(address, probe(sockets, address, credentials, timeoutMillis))))
        .forEach(outcome -> outcomes.put(outcome.getKey(), outcome.getValue()));
    return outcomes;
  }

  /**
   * An upgrade may replace the certificate. The hello has no secret, and the proof authenticates.
   */
  private static SocketFactory createTlsSocketFactory() {
    try {
      SslContextBuilder builder =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(InsecureTrustManagerFactory.INSTANCE);
      return ((JdkSslContext) builder.build()).context().getSocketFactory();
    } catch (SSLException failure) {
      throw DeltaspanException.from(failure);
    }
  }

  private static Outcome probe(
      SocketFactory sockets, String address, ClusterCredentials credentials, int timeoutMillis) {
    Outcome outcome = Outcome.ABSENT;
    for (int version = 1;
        version < Handshake.PROTOCOL_VERSION && outcome == Outcome.ABSENT;
        version++) {
      outcome = probeVersion(sockets, address, credentials, timeoutMillis, version);
    }
    return outcome;
  }

  private static Outcome probeVersion(
      SocketFactory sockets,
      String address,
      ClusterCredentials credentials,
      int timeoutMillis,
      int version) {
    Handshake handshake = new Handshake(credentials);
    byte[] hello = handshake.createHello(version, "").payload();
    boolean isConnected = false;
    try (Socket socket = sockets.createSocket()) {
      socket.setSoTimeout(timeoutMillis);
      socket.connect(HostAndPort.parse(address).resolveAddress(), timeoutMillis);
      isConnected = true;
      socket
          .getOutputStream()
          .write(
              new ByteWriter()
                  .putInt(hello.length)
                  .putByte(0) // The header's length.
                  .putByte(0) // HELLO.
                  .putBytes(hello, 0, hello.length)
                  .toByteArray());
      InputStream input = socket.getInputStream();
      byte[] prefix = input.readNBytes(Message.PREFIX_BYTES);
      if (prefix.length < Message.PREFIX_BYTES) {
        return Outcome.ABSENT;
      }
      ByteReader lengths = new ByteReader(prefix);
      int proofLength = Math.clamp(lengths.getInt(), 0, Handshake.MAX_PAYLOAD_BYTES);
      byte[] nonce = input.readNBytes(lengths.getByte());
      var _ =
          handshake.answerChallenge(
              new Message(Message.Type.CHALLENGE, nonce, input.readNBytes(proofLength)));
      return Outcome.RUNNING;
    } catch (IOException | DeltaspanException failure) {
      if (!isConnected) {
        return failure instanceof ConnectException ? Outcome.ABSENT : Outcome.UNREACHABLE;
      }
      return failure instanceof SocketTimeoutException ? Outcome.SILENT : Outcome.ABSENT;
    }
  }
}
