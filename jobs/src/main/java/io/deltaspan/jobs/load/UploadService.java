package io.deltaspan.jobs.load;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.protocol.UploadProtocol;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.UploadStore;
import io.deltaspan.ingest.input.UploadedFile;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.tables.FileContent;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.BufferedInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts uploads, copies them to other machines, and reads them from any copy. */
public final class UploadService {
  private static final Logger LOG = LoggerFactory.getLogger(UploadService.class);

  /** {@code headroomBytes} is that of {@code view}, less this node's later uploads. */
  private record RecentView(ClusterView view, AtomicLong headroomBytes) {
    RecentView(ClusterView view) {
      this(view, new AtomicLong(view.disk().headroomBytes()));
    }
  }

  private record ReadRequest(UploadedChunk chunk, int offset, int length) {}

  private static final RpcMethod<ReadRequest, byte[]> READ =
      new RpcMethod<>(
          "upload.read", RpcMethod.Codec.forJson(ReadRequest.class), RpcMethod.Codec.BYTES);
  private static final int MAX_READ_BYTES = 4 << 20;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration VIEW_LIFETIME = Duration.ofMillis(500);

  private static final Duration MIN_COPY_TIMEOUT = Duration.ofSeconds(2);

  private final UploadStore store;
  private final RpcEndpoint endpoint;
  private final Function<UploadProtocol.Chunk, List<String>> locator;
  private final Cache<Integer, RecentView> recentView =
      Caffeine.newBuilder().expireAfterWrite(VIEW_LIFETIME).executor(Runnable::run).build();

  /** {@code locator} returns the addresses of a chunk's current holders. */
  public UploadService(
      UploadStore store,
      RpcEndpoint endpoint,
      Function<UploadProtocol.Chunk, List<String>> locator) {
    this.locator = locator;
    this.store = store;
    this.endpoint = endpoint;
    endpoint.register(
        READ,
        request -> {
          byte[] bytes = new byte[request.length()];
          store.readFully(request.chunk(), request.offset(), ByteBuffer.wrap(bytes));
          return bytes;
        });
    endpoint.register(UploadProtocol.LIST, _ -> listChunks());
    endpoint.register(UploadProtocol.COPY, this::storeCopy);
    endpoint.register(
        UploadProtocol.DELETE,
        chunkIds -> {
          store.deleteChunks(List.of(chunkIds));
          return true;
        });
  }

  public static UploadProtocol.Chunk identifyChunk(UploadedChunk chunk) {
    return new UploadProtocol.Chunk(chunk.chunkId(), chunk.sizeBytes());
  }

  /**
   * Stores {@code content} on this node and tries to copy it, up to {@code maxCopyCount} copies and
   * the cluster's replica count. The leader adds missing copies before it accepts a load. Throws
   * UNAVAILABLE if loads leave this node out, and BUSY if the chunk would take the room for repair.
   */
  public UploadedChunk acceptUpload(
      InputStream content, int maxCopyCount, int nodeId, Supplier<ClusterView> viewReader) {
    RecentView recent = recentView.get(nodeId, _ -> new RecentView(viewReader.get()));
    ClusterView view = recent.view();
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
    UploadedChunk chunk = store.storeDurableChunk(content, UploadStore.createChunkId(), nodeId);
    if (view.writeRefusal() == null && recent.headroomBytes().addAndGet(-chunk.sizeBytes()) < 0) {
      store.deleteChunks(List.of(chunk.chunkId()));
      recentView.invalidateAll();
      throw new DeltaspanException(
          ErrorCode.BUSY,
          "an upload of %d bytes does not fit on the disks beside the room for repair; %s"
              .formatted(
                  chunk.sizeBytes(),
                  Objects.requireNonNullElse(view.disk().deletionAdvice(), "retry later")));
    }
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

  /** Returns what the workers of a load on this node read from. */
  public InputReader.NodeContext createContext(
      ImportDirectories imports, int[] nodeIdOfRank, Map<Integer, StorageNode> readableNodes) {
    LoadingCache<UploadProtocol.Chunk, List<String>> currentHolders =
        Caffeine.newBuilder().executor(Runnable::run).build(locator::apply);
    return new InputReader.NodeContext(
        store,
        (chunk, offset, target) -> {
          List<String> namedAddresses =
              chunk.nodeIds().stream()
                  .map(readableNodes::get)
                  .filter(Objects::nonNull)
                  .map(StorageNode::address)
                  .sorted(Comparator.comparing(address -> !address.equals(endpoint.getAddress())))
                  .toList();
          try {
            readAnyCopy(chunk, offset, target, namedAddresses);
          } catch (DeltaspanException failure) {
            List<String> otherAddresses = new ArrayList<>(currentHolders.get(identifyChunk(chunk)));
            otherAddresses.removeAll(namedAddresses);
            if (otherAddresses.isEmpty()) {
              throw failure;
            }
            readAnyCopy(chunk, offset, target, otherAddresses);
          }
        },
        imports,
        nodeIdOfRank);
  }

  private CompletableFuture<Boolean> requestCopy(UploadedChunk chunk, StorageNode holder) {
    UploadProtocol.CopyRequest request =
        new UploadProtocol.CopyRequest(identifyChunk(chunk), List.of(endpoint.getAddress()));
    return endpoint
        .callProcess(
            holder.address(),
            holder.incarnation(),
            UploadProtocol.COPY,
            request,
            request.computeTimeout(MIN_COPY_TIMEOUT))
        .exceptionally(
            failure -> {
              LOG.info("node {} has no copy of an upload: {}", holder.id(), failure.getMessage());
              return false;
            });
  }

  private UploadProtocol.Listing listChunks() {
    List<UploadStore.StoredChunk> chunks = store.listChunks();
    return new UploadProtocol.Listing(
        chunks.stream()
            .map(chunk -> new UploadProtocol.Chunk(chunk.chunkId(), chunk.sizeBytes()))
            .toList(),
        chunks.stream()
            .filter(UploadStore.StoredChunk::expired)
            .map(UploadStore.StoredChunk::chunkId)
            .toList(),
        chunks.stream()
            .map(UploadStore.StoredChunk::chunkId)
            .filter(chunkId -> !store.isReadable(chunkId))
            .toList());
  }

  private boolean storeCopy(UploadProtocol.CopyRequest request) {
    String chunkId = request.chunk().chunkId();
    FileContent source =
        new UploadedFile(
            chunkId,
            List.of(new UploadedChunk(chunkId, List.of(), request.chunk().sizeBytes())),
            (chunk, offset, target) ->
                readAnyCopy(chunk, offset, target, request.sourceAddresses()));
    InputStream content = new BufferedInputStream(source.openStream(), MAX_READ_BYTES / 4);
    var _ = store.storeDurableChunk(content, chunkId, 0);
    return true;
  }

  /** Fails with INPUT_LOST if every holder lacks the chunk, and else with a holder's failure. */
  private void readAnyCopy(
      UploadedChunk chunk, int offset, ByteBuffer target, List<String> addresses) {
    DeltaspanException failure = UploadStore.createLostError(chunk, "is on no live node");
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
