package io.deltaspan.consensus;

import io.deltaspan.transport.RpcEndpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** Entry points of the {@link ReplicatedLog} on Apache Ratis. */
@SuppressWarnings("DoNotCallSuggester")
public final class RatisLog {
  private RatisLog() {}

  /** Marks {@code directory} so that its next start becomes the first voter of a new cluster. */
  public static void formatCluster(Path directory) {
    throw new UnsupportedOperationException("formatCluster is not implemented yet");
  }

  /** Starts this node's access to the log, without blocking. Every node calls it. */
  public static ReplicatedLog start(
      Path directory,
      RpcEndpoint endpoint,
      Supplier<List<String>> seedAddresses,
      ReplicatedState state,
      ReplicatedLog.LeadershipListener listener) {
    throw new UnsupportedOperationException("start is not implemented yet");
  }
}
