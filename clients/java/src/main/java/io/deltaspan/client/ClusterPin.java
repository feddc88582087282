package io.deltaspan.client;

import io.deltaspan.api.ClusterHeaders;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps a client on the first cluster that answers, and refuses addresses of two clusters. */
final class ClusterPin {
  private final List<String> addresses;
  private final Function<String, Optional<String>> clusterIdFetcher;
  private final AtomicReference<@Nullable String> pinnedId = new AtomicReference<>();

  ClusterPin(List<String> addresses, Function<String, Optional<String>> clusterIdFetcher) {
    this.addresses = addresses;
    this.clusterIdFetcher = clusterIdFetcher;
  }

  void addHeader(HttpURLConnection request) {
    String clusterId = pinnedId.get();
    if (clusterId != null) {
      request.setRequestProperty(ClusterHeaders.CLUSTER_ID, clusterId);
    }
  }

  void checkResponse(String address, HttpURLConnection response) {
    String clusterId = response.getHeaderField(ClusterHeaders.CLUSTER_ID);
    if (clusterId == null) {
      return;
    }
    try {
      if (pinnedId.get() == null && response.getHeaderField(ClusterHeaders.OTHER_CLUSTER) != null) {
        checkAddresses(address, clusterId);
      }
      String expectedId = pinnedId.compareAndExchange(null, clusterId);
      if (expectedId != null && !expectedId.equals(clusterId)) {
        throw new DeltaspanException(
            ErrorCode.UNAVAILABLE,
            "%s belongs to cluster %s, and this client has used cluster %s; after a rebuild, restart the client"
                .formatted(address, clusterId, expectedId));
      }
    } catch (DeltaspanException refusal) {
      response.disconnect();
      throw refusal;
    }
  }

  void forgetCluster() {
    pinnedId.set(null);
  }

  private void checkAddresses(String respondingAddress, String clusterId) {
    List<CompletableFuture<Optional<String>>> calls =
        addresses.stream()
            .map(
                address ->
                    CompletableFuture.supplyAsync(
                        () -> clusterIdFetcher.apply(address), Thread::startVirtualThread))
            .toList();
    for (int index = 0; index < calls.size(); index++) {
      String otherId = calls.get(index).join().orElse(clusterId);
      if (!otherId.equals(clusterId)) {
        throw new DeltaspanException(
            ErrorCode.CONFLICT,
            ("the client's addresses lead to two clusters: %s to %s, and %s to %s. Remove the addresses"
                    + " of one from the client configuration, or stop its nodes; see docs/backup-and-recovery.md")
                .formatted(respondingAddress, clusterId, addresses.get(index), otherId));
      }
    }
  }
}
