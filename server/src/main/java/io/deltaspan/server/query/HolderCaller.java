package io.deltaspan.server.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.LoadBalancer;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.server.artifact.CatalogLocator;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Runs a remote call where a blob is stored, so that the blob itself need not be transferred. */
public final class HolderCaller {
  /** The transport fails a call to a silent node within seconds, so these only end a hung call. */
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static final Duration BULK_TIMEOUT = Duration.ofMinutes(10);

  /** Errors of the request or of the job, which every holder would repeat. */
  private static final Set<ErrorCode> FINAL_ERRORS =
      Set.of(ErrorCode.INVALID_INPUT, ErrorCode.NOT_FOUND, ErrorCode.CONFLICT);

  private final RpcEndpoint endpoint;
  private final CatalogLocator locator;
  private final LoadBalancer balancer = new LoadBalancer();

  public HolderCaller(RpcEndpoint endpoint, CatalogLocator locator) {
    this.endpoint = endpoint;
    this.locator = locator;
  }

  RpcEndpoint getEndpoint() {
    return endpoint;
  }

  /** Returns the holders that are not known to be down. */
  List<NodeRecord> listLiveHolders(BlobId id) {
    return locator.findHolderRecords(id, false).stream()
        .filter(holder -> holder.state() != NodeRecord.State.DOWN)
        .toList();
  }

  /** Tries each holder in turn, always in the same order, so that the first one's cache is warm. */
  <Q, R> CompletableFuture<R> callHolder(BlobId id, RpcMethod<Q, R> method, Q request) {
    return callInTurn(listAddresses(id), method, request, TIMEOUT);
  }

  /** Like {@link #callHolder}, for long work: it starts with the holder that has the least. */
  <Q, R> CompletableFuture<R> callIdleHolder(BlobId id, RpcMethod<Q, R> method, Q request) {
    List<String> addresses = balancer.startCall(listAddresses(id));
    CompletableFuture<R> response = callInTurn(addresses, method, request, BULK_TIMEOUT);
    var _ = response.whenComplete((_, _) -> balancer.finishCall(addresses));
    return response;
  }

  private List<String> listAddresses(BlobId id) {
    return listLiveHolders(id).stream().map(holder -> holder.node().address()).toList();
  }

  /** The last resort is this node, which can read from any replica. */
  private <Q, R> CompletableFuture<R> callInTurn(
      List<String> addresses, RpcMethod<Q, R> method, Q request, Duration timeout) {
    if (addresses.isEmpty()) {
      return endpoint.call(endpoint.getAddress(), method, request, timeout);
    }
    return endpoint
        .call(addresses.getFirst(), method, request, timeout)
        .exceptionallyCompose(
            failure ->
                FINAL_ERRORS.contains(DeltaspanException.from(failure).getCode())
                    ? CompletableFuture.failedFuture(failure)
                    : callInTurn(addresses.subList(1, addresses.size()), method, request, timeout));
  }
}
