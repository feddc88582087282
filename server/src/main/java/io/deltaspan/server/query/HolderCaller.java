package io.deltaspan.server.query;

import io.deltaspan.server.artifact.ReplicaLocator;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.RpcEndpoint;
import io.deltaspan.transport.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a remote call where a blob is stored, so that the blob itself need not be transferred. */
public record HolderCaller(RpcEndpoint endpoint, ReplicaLocator locator) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Tries each holder in turn, and last this node, which can read from any replica. */
  <Q, R> CompletableFuture<R> callHolder(BlobId id, RpcMethod<Q, R> method, Q request) {
    List<String> addresses = new ArrayList<>();
    locator.findHolders(id, false).forEach(holder -> addresses.add(holder.address()));
    addresses.add(endpoint.getAddress());
    CompletableFuture<R> response =
        endpoint.call(addresses.removeFirst(), method, request, TIMEOUT);
    for (String address : addresses) {
      response =
          response.exceptionallyCompose(_ -> endpoint.call(address, method, request, TIMEOUT));
    }
    return response;
  }
}
