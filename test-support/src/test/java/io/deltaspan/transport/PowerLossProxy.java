package io.deltaspan.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A TCP proxy on loopback that can forget its connections, as a machine does in a power loss. */
final class PowerLossProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"));
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile int bootCount;

  PowerLossProxy(String targetAddress) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(HostAndPort.parse(targetAddress)));
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Existing connections stay open and silent, and answer their next write with a reset. */
  synchronized void forgetConnections() {
    bootCount++;
  }

  private void acceptConnections(HostAndPort target) {
    try {
      while (true) {
        Socket client = listener.accept();
        sockets.add(client);
        Socket server = new Socket(target.host(), target.port());
        sockets.add(server);
        int boot = bootCount;
        Thread.startVirtualThread(() -> forwardBytes(client, server, boot));
        Thread.startVirtualThread(() -> forwardBytes(server, client, boot));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void forwardBytes(Socket source, Socket destination, int boot) {
    byte[] buffer = new byte[4096];
    try (source) {
      source.setSoLinger(true, 0);
      int length;
      while ((length = source.getInputStream().read(buffer)) > 0 && boot == bootCount) {
        destination.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // One end has closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
