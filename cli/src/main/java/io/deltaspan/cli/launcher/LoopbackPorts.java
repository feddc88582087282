package io.deltaspan.cli.launcher;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused TCP ports on the loopback interface. */
public final class LoopbackPorts {
  static final String HOST = "127.0.0.1";

  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 32_000;

  /** Ports after the range that must be free too, for nodes that are added later. */
  private static final int SPARE_PORT_COUNT = 32;

  private static final int MAX_ATTEMPTS = 200;

  private LoopbackPorts() {}

  /**
   * Returns the first of {@code portCount} free ports; random, as launchers may run concurrently.
   */
  public static int findFreeRange(int portCount) {
    int length = portCount + SPARE_PORT_COUNT;
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - length);
      if (PortReservations.reserveRange(basePort, length)
          && IntStream.range(basePort, basePort + length).allMatch(LoopbackPorts::isFree)) {
        return basePort;
      }
    }
    throw new DeltaspanException(
        ErrorCode.INVALID_INPUT, "found no " + portCount + " free ports; pass --base-port");
  }

  /** Unlike {@link #isFree}, this cannot make a concurrent bind fail. */
  static boolean isListening(int port) {
    try (Socket socket = new Socket(InetAddress.ofLiteral(HOST), port)) {
      return socket.isConnected();
    } catch (IOException refused) {
      return false;
    }
  }

  static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
      return socket.isBound();
    } catch (IOException inUse) {
      return false;
    }
  }
}
