package io.deltaspan.jobs.stage;

import io.deltaspan.common.Futures;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the replica nodes of a blob read their whole copies, and replace a lost one from the others.
 */
public final class CopyVerifier {
  private record Request(BlobId id, List<StorageNode> replicaNodes) {}

  private static final Logger LOG = LoggerFactory.getLogger(CopyVerifier.class);
  private static final RpcMethod<Request, Boolean> VERIFY =
      RpcMethod.forJson("blob.verify", Request.class, Boolean.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final RpcEndpoint endpoint;

  public CopyVerifier(RpcEndpoint endpoint, BlobClient blobs) {
    this.endpoint = endpoint;
    endpoint.register(
        VERIFY,
        request -> {
          blobs.copyBlob(request.id(), request.replicaNodes());
          return true;
        });
  }

  /** Returns those of {@code replicaNodes} that have not confirmed an intact copy. */
  List<StorageNode> listUnconfirmed(BlobId id, List<StorageNode> replicaNodes) {
    Request request = new Request(id, replicaNodes);
    Duration timeout = TIMEOUT.multipliedBy(endpoint.getTimeoutScale());
    List<CompletableFuture<Boolean>> answers =
        replicaNodes.stream()
            .map(
                replicaNode ->
                    endpoint
                        .callProcess(
                            replicaNode.address(),
                            replicaNode.incarnation(),
                            VERIFY,
                            request,
                            timeout)
                        .exceptionally(
                            failure -> {
                              LOG.info(
                                  "node {} has not confirmed {}: {}",
                                  replicaNode.id(),
                                  id,
                                  failure.getMessage());
                              return false;
                            }))
            .toList();
    return replicaNodes.stream()
        .filter(replicaNode -> !Futures.awaitResult(answers.get(replicaNodes.indexOf(replicaNode))))
        .toList();
  }
}
