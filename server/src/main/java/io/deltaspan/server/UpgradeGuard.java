package io.deltaspan.server;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlNode;
import io.deltaspan.control.agent.NodeIdentity;
import io.deltaspan.transport.connection.PreviousReleaseProbe;
import io.deltaspan.transport.connection.PreviousReleaseProbe.Outcome;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps this release from converting a data directory while an earlier one may still run in its
 * cluster. That release could not read the directory again.
 */
final class UpgradeGuard {
  /** A directory without voters has nothing to convert, and a thousand may start at once. */
  private static final int MAX_SEED_COUNT_WITHOUT_VOTERS = 8;

  /** A node of this release may be silent for a while when all start at once. */
  private static final int ATTEMPT_COUNT = 3;

  private UpgradeGuard() {}

  /**
   * Fails with {@code CONFLICT} unless the directory is converted or the old cluster has stopped.
   */
  static void checkUpgrade(NodeConfig config, Duration probeTimeout) {
    List<String> voters =
        NodeIdentity.findVotersIfUnconverted(
                config.dataDirectory().resolve(ControlNode.IDENTITY_FILE))
            .orElse(null);
    if (voters == null || (voters.isEmpty() && config.joinAddresses().isEmpty())) {
      return;
    }
    Stream<String> seeds =
        config.joinAddresses().stream()
            .limit(voters.isEmpty() ? MAX_SEED_COUNT_WITHOUT_VOTERS : Long.MAX_VALUE);
    List<String> addresses = Stream.concat(voters.stream(), seeds).distinct().toList();
    ClusterCredentials credentials = ClusterCredentials.read(config.credentialsFile());
    int attemptCount = voters.isEmpty() ? 1 : ATTEMPT_COUNT;
    Map<String, Outcome> outcomes =
        probeNodes(addresses, credentials, config.tls(), probeTimeout, attemptCount);
    if (!voters.isEmpty()) {
      // The upgrade may also turn TLS on or off, and a node closes a connection of the other kind.
      List<String> absent = selectAddresses(addresses, outcomes, Outcome.ABSENT);
      outcomes.putAll(probeNodes(absent, credentials, !config.tls(), probeTimeout, attemptCount));
    }

    List<String> running = selectAddresses(addresses, outcomes, Outcome.RUNNING);
    if (!running.isEmpty()) {
      throw createRefusal(config, "still runs at " + String.join(", ", running));
    }
    List<String> silent = selectAddresses(addresses, outcomes, Outcome.SILENT);
    if (!voters.isEmpty() && !silent.isEmpty()) {
      throw createRefusal(
          config,
          "may be paused at %s, where a process accepts connections and does not answer"
              .formatted(String.join(", ", silent)));
    }
    List<String> unreachable = selectAddresses(voters, outcomes, Outcome.UNREACHABLE);
    if (2 * unreachable.size() > voters.size() && !areSeedsStopped(config, outcomes)) {
      throw createRefusal(
          config,
          "may still run on the voters %s, which cannot be reached (if they are gone for good, list only reachable nodes in --join)"
              .formatted(String.join(", ", unreachable)));
    }
  }

  private static Map<String, Outcome> probeNodes(
      List<String> addresses,
      ClusterCredentials credentials,
      boolean tls,
      Duration timeout,
      int attemptCount) {
    Map<String, Outcome> outcomes = new HashMap<>();
    List<String> pending = addresses;
    for (int attempt = 0; attempt < attemptCount && !pending.isEmpty(); attempt++) {
      outcomes.putAll(PreviousReleaseProbe.probeNodes(pending, credentials, tls, timeout));
      pending = selectAddresses(addresses, outcomes, Outcome.SILENT);
    }
    return outcomes;
  }

  /** With such seeds an operator states where the cluster is now, after a loss or a move. */
  private static boolean areSeedsStopped(NodeConfig config, Map<String, Outcome> outcomes) {
    List<String> seeds =
        config.joinAddresses().stream()
            .filter(address -> !address.equals(config.advertisedAddress()))
            .toList();
    return !seeds.isEmpty() && selectAddresses(seeds, outcomes, Outcome.ABSENT).equals(seeds);
  }

  private static List<String> selectAddresses(
      List<String> addresses, Map<String, Outcome> outcomes, Outcome expected) {
    return addresses.stream().filter(address -> outcomes.get(address) == expected).toList();
  }

  private static DeltaspanException createRefusal(NodeConfig config, String finding) {
    return new DeltaspanException(
        ErrorCode.CONFLICT,
        "an older release of deltaspan %s, and the two cannot run together. This upgrade needs a full stop: stop all nodes of the cluster, then start this release on each. %s is unchanged, so the older release can still use it"
            .formatted(finding, config.dataDirectory()));
  }
}
