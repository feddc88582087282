package io.deltaspan.system;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ServerSocketFactory;

/** Answers a hello of its protocol version as a released node does. */
final class ReleasedNodeMock implements AutoCloseable {
  private static final int MAX_HELLO_BYTES = 512;

  private final ServerSocket listener;
  private final Thread acceptor;
  private final int protocolVersion;
  private final ClusterCredentials credentials;

  ReleasedNodeMock(int port, int protocolVersion, ClusterCredentials credentials)
      throws IOException {
    this(port, protocolVersion, credentials, false);
  }

  ReleasedNodeMock(int port, int protocolVersion, ClusterCredentials credentials, boolean tls)
      throws IOException {
    this.protocolVersion = protocolVersion;
    this.credentials = credentials;
    ServerSocketFactory sockets =
        tls
            ? credentials.createServerSslContext().getServerSocketFactory()
            : ServerSocketFactory.getDefault();
    listener = sockets.createServerSocket(port, 16, InetAddress.getLoopbackAddress());
    acceptor = Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        int length = new ByteReader(socket.getInputStream().readNBytes(6)).getInt();
        if (length > MAX_HELLO_BYTES) {
          continue;
        }
        byte[] hello = socket.getInputStream().readNBytes(length);
        if (hello[0] == protocolVersion) {
          socket.getOutputStream().write(createChallenge(hello));
        }
      } catch (IOException | GeneralSecurityException _) {
        // The peer sees a closed connection.
      }
    }
  }

  private byte[] createChallenge(byte[] hello) throws GeneralSecurityException {
    byte[] nonce = new byte[32];
    Mac mac = Mac.getInstance("HmacSHA256");
    byte[] secret = credentials.clusterSecret().getBytes(StandardCharsets.UTF_8);
    mac.init(new SecretKeySpec(secret, "HmacSHA256"));
    mac.update(
        new ByteWriter().putString("acceptor").putString(credentials.clusterId()).toByteArray());
    byte[] proof =
        mac.doFinal(new ByteWriter().putByteArray(hello).putByteArray(nonce).toByteArray());
    return new ByteWriter()
        .putInt(proof.length)
        .putByte(nonce.length)
        .putByte(1)
        .putBytes(nonce, 0, nonce.length)
        .putBytes(proof, 0, proof.length)
        .toByteArray();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    try {
      // The port stays bound until the blocked accept has returned.
      acceptor.join(10_000);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
