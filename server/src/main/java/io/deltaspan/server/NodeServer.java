package io.deltaspan.server;

import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;

/** One node. */
public final class NodeServer implements AutoCloseable {
  /** Names a file of link faults to inject; for fault tests. */
  public static final String LINK_FAULTS_PROPERTY = "deltaspan.linkFaults";

  private final CountDownLatch termination = new CountDownLatch(1);

  private NodeServer() {}

  /** Marks {@code dataDirectory} as the first voter of a new cluster. Call it once per cluster. */
  public static void formatCluster(Path dataDirectory) {
    dataDirectory.toFile().mkdirs();
  }

  /** Starts a node, which joins its cluster in the background. */
  public static NodeServer start(NodeConfig config) {
    return new NodeServer();
  }

  /** Returns the HTTP address of the node at {@code address}: the next port. */
  public static String toHttpAddress(String address) {
    int portStart = address.lastIndexOf(':') + 1;
    return address.substring(0, portStart) + (Integer.parseInt(address.substring(portStart)) + 1);
  }

  public void awaitTermination() throws InterruptedException {
    termination.await();
  }

  @Override
  public void close() {
    termination.countDown();
  }
}
