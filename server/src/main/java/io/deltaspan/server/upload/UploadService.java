package io.deltaspan.server.upload;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.UploadStore;
import io.deltaspan.ingest.input.UploadedFile;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.tables.edges.FileContent;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.BufferedInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts uploads, copies them to other machines, and reads them from any copy. */
public final class UploadService {
  private static final Logger LOG = LoggerFactory.getLogger(UploadService.class);

  private record ReadRequest(UploadedChunk chunk, int offset, int length) {}

  private record CopyRequest(UploadedChunk chunk, String sourceAddress) {}

  private static final RpcMethod<ReadRequest, byte[]> READ =
      new RpcMethod<>(
          "upload.read", RpcMethod.Codec.forJson(ReadRequest.class), RpcMethod.Codec.BYTES);
  private static final RpcMethod<CopyRequest, Boolean> COPY =
      RpcMethod.forJson("upload.copy", CopyRequest.class, Boolean.class);
  private static final RpcMethod<String[], Boolean> DELETE =
      RpcMethod.forJson("upload.delete", String[].class, Boolean.class);
  private static final int MAX_READ_BYTES = 4 << 20;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration VIEW_LIFETIME = Duration.ofMillis(500);

  /** A copy may take this long, and a millisecond more for each {@link #COPY_BYTES_PER_MILLI}. */
  private static final Duration MIN_COPY_TIMEOUT = Duration.ofSeconds(2);

  private static final int COPY_BYTES_PER_MILLI = 4 << 10;

  private final UploadStore store;
  private final RpcEndpoint endpoint;
  private final Cache<Integer, ClusterView> recentView =
      Caffeine.newBuilder().expireAfterWrite(VIEW_LIFETIME).executor(Runnable::run).build();

  public UploadService(UploadStore store, RpcEndpoint endpoint) {
    this.store = store;
    this.endpoint = endpoint;
    endpoint.register(
        READ,
        request -> {
          byte[] bytes = new byte[request.length()];
          store.readFully(request.chunk(), request.offset(), ByteBuffer.wrap(bytes));
          return bytes;
        });
    endpoint.register(COPY, this::storeCopy);
    endpoint.register(
        DELETE,
        chunkIds -> {
          store.deleteChunks(List.of(chunkIds));
          return true;
        });
  }

  public UploadStore getStore() {
    return store;
  }

  /**
   * Stores {@code content} on this node and tries to copy it, up to {@code maxCopyCount} copies and
   * the cluster's replica count. Throws UNAVAILABLE if loads leave this node out.
   */
  public UploadedChunk acceptUpload(
      InputStream content, int maxCopyCount, int nodeId, Supplier<ClusterView> viewReader) {
    ClusterView view = recentView.get(nodeId, _ -> viewReader.get());
    List<StorageNode> workers =
        view.nodes().stream()
            .filter(record -> record.state() == NodeRecord.State.UP)
            .map(NodeRecord::node)
            .filter(node -> !view.excludedNodeIds().contains(node.id()))
            .toList();
    if (workers.stream().noneMatch(node -> node.id() == nodeId)) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "node " + nodeId + " takes no part in loads now; upload to a node whose state is up");
    }
    UploadedChunk chunk = store.storeChunk(content, UploadStore.createChunkId(), nodeId);
    long machineCount = workers.stream().map(StorageNode::machine).distinct().count();
    int copyCount = Math.clamp(Math.min(maxCopyCount, machineCount), 1, view.replicaCount());
    List<StorageNode> holders =
        ReplicaSelector.selectNodes(
            workers, new int[] {nodeId}, chunk.chunkId().hashCode(), copyCount);
    List<CompletableFuture<Boolean>> copies =
        holders.stream().skip(1).map(holder -> requestCopy(chunk, holder)).toList();
    List<Integer> nodeIds =
        IntStream.range(0, holders.size())
            .filter(index -> index == 0 || Futures.awaitResult(copies.get(index - 1)))
            .mapToObj(index -> holders.get(index).id())
            .toList();
    return new UploadedChunk(chunk.chunkId(), nodeIds, chunk.sizeBytes());
  }

  /** Starts to delete {@code chunks}. The copies on a node that does not answer expire. */
  public void deleteUploads(List<UploadedChunk> chunks, List<NodeRecord> nodes) {
    Map<Integer, List<String>> chunkIdsByNode = new HashMap<>();
    for (UploadedChunk chunk : chunks) {
      chunk
          .nodeIds()
          .forEach(
              nodeId ->
                  chunkIdsByNode
                      .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                      .add(chunk.chunkId()));
    }
    for (NodeRecord record : nodes) {
      List<String> chunkIds = chunkIdsByNode.get(record.node().id());
      if (chunkIds != null) {
        var _ =
            endpoint.call(
                record.node().address(), DELETE, chunkIds.toArray(String[]::new), READ_TIMEOUT);
      }
    }
  }

  /** Returns what the workers of a load on this node read from. */
  public InputReader.NodeContext createContext(
      ImportDirectories imports, int[] nodeIdOfRank, Map<Integer, StorageNode> readableNodes) {
    return new InputReader.NodeContext(
        store,
        (chunk, offset, target) -> readAnyCopy(chunk, offset, target, readableNodes),
        imports,
        nodeIdOfRank);
  }

  private CompletableFuture<Boolean> requestCopy(UploadedChunk chunk, StorageNode holder) {
    Duration timeout = MIN_COPY_TIMEOUT.plusMillis(chunk.sizeBytes() / COPY_BYTES_PER_MILLI);
    return endpoint
        .call(holder.address(), COPY, new CopyRequest(chunk, endpoint.getAddress()), timeout)
        .exceptionally(
            failure -> {
              LOG.info("node {} has no copy of an upload: {}", holder.id(), failure.getMessage());
              return false;
            });
  }

  private boolean storeCopy(CopyRequest request) {
    FileContent source =
        new UploadedFile(
            request.chunk().chunkId(),
            List.of(request.chunk()),
            (chunk, offset, target) ->
                readRemotely(request.sourceAddress(), chunk, offset, target));
    InputStream content = new BufferedInputStream(source.openStream(), MAX_READ_BYTES / 4);
    var _ = store.storeChunk(content, request.chunk().chunkId(), 0);
    return true;
  }

  /**
   * A holder that does not answer fails the attempt with UNAVAILABLE. The input is lost only if
   * each holder lacks the chunk or is left out of the attempt.
   */
  private void readAnyCopy(
      UploadedChunk chunk, int offset, ByteBuffer target, Map<Integer, StorageNode> readableNodes) {
    DeltaspanException failure = UploadStore.createLostError(chunk, "is on no node of the load");
    List<String> addresses =
        chunk.nodeIds().stream()
            .map(readableNodes::get)
            .filter(Objects::nonNull)
            .map(StorageNode::address)
            .sorted(Comparator.comparing(address -> !address.equals(endpoint.getAddress())))
            .toList();
    for (String address : addresses) {
      try {
        if (address.equals(endpoint.getAddress())) {
          store.readFully(chunk, offset, target.duplicate());
        } else {
          readRemotely(address, chunk, offset, target.duplicate());
        }
        return;
      } catch (DeltaspanException e) {
        failure = failure.getCode() == ErrorCode.INPUT_LOST ? e : failure;
      }
    }
    throw failure;
  }

  private void readRemotely(String address, UploadedChunk chunk, int offset, ByteBuffer target) {
    for (int position = offset; target.hasRemaining(); position += MAX_READ_BYTES) {
      ReadRequest request =
          new ReadRequest(chunk, position, Math.min(MAX_READ_BYTES, target.remaining()));
      target.put(Futures.awaitResult(endpoint.call(address, READ, request, READ_TIMEOUT)));
    }
  }
}
