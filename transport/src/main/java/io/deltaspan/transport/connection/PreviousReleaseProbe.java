package io.deltaspan.transport.connection;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.transport.HostAndPort;
import io.deltaspan.transport.tls.ClusterCredentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import javax.net.SocketFactory;
import javax.net.ssl.SSLException;

/**
 * Finds the nodes of this cluster that run the previous protocol. Such a node closes the connection
 * of a current one without a reason, but answers a hello of its own version with a proof of the
 * cluster secret. The probe ends there, so the node handles no request.
 */
public final class PreviousReleaseProbe {
  private static final int PREVIOUS_PROTOCOL_VERSION = Handshake.PROTOCOL_VERSION - 1;
  private static final int TIMEOUT_MILLIS = 5000;

  private PreviousReleaseProbe() {}

  /** Returns those of {@code addresses} at which a node of the previous release answers. */
  public static List<String> findNodes(
      Collection<String> addresses, ClusterCredentials credentials, boolean tls) {
    SocketFactory sockets = tls ? createTlsSocketFactory(credentials) : SocketFactory.getDefault();
    return addresses.stream()
        .gather(
            Gatherers.mapConcurrent(
                Math.max(1, addresses.size()),
                address -> Optional.of(address).filter(_ -> probe(sockets, address, credentials))))
        .flatMap(Optional::stream)
        .toList();
  }

  private static SocketFactory createTlsSocketFactory(ClusterCredentials credentials) {
    try {
      SslContextBuilder builder =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(credentials.parseCertificate());
      return ((JdkSslContext) builder.build()).context().getSocketFactory();
    } catch (GeneralSecurityException | SSLException failure) {
      throw DeltaspanException.from(failure);
    }
  }

  private static boolean probe(
      SocketFactory sockets, String address, ClusterCredentials credentials) {
    Handshake handshake = new Handshake(credentials);
    byte[] hello = handshake.createHello(PREVIOUS_PROTOCOL_VERSION, "").payload();
    try (Socket socket = sockets.createSocket()) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.connect(HostAndPort.parse(address).resolveAddress(), TIMEOUT_MILLIS);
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
        return false;
      }
      ByteReader lengths = new ByteReader(prefix);
      int proofLength = Math.clamp(lengths.getInt(), 0, Handshake.MAX_PAYLOAD_BYTES);
      byte[] nonce = input.readNBytes(lengths.getByte());
      var _ =
          handshake.answerChallenge(
              new Message(Message.Type.CHALLENGE, nonce, input.readNBytes(proofLength)));
      return true;
    } catch (IOException | DeltaspanException absentOrOtherCluster) {
      return false;
    }
  }
}
