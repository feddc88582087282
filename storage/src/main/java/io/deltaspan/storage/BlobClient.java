package io.deltaspan.storage;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.transport.rpc.HedgedCaller;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Reads and writes blobs on any node, and serves this node's store to the others. */
public final class BlobClient {
  private record ReadRequest(BlobId id, int offset, int length) {}

  private record WriteRequest(BlobId id, byte[] content) {
    byte[] encode() {
      ByteWriter output = new ByteWriter(content.length + 12).putLong(id.artifactId());
      return output.putInt(id.partIndex()).putBytes(content, 0, content.length).getArray();
    }

    static WriteRequest decode(byte[] bytes) {
      ByteReader input = new ByteReader(bytes);
      BlobId id = new BlobId(input.getLong(), input.getInt());
      return new WriteRequest(id, input.getBytes(input.getRemaining()));
    }
  }

  private static final RpcMethod<ReadRequest, byte[]> READ =
      new RpcMethod<>(
          "blob.read", RpcMethod.Codec.forJson(ReadRequest.class), RpcMethod.Codec.BYTES);
  private static final RpcMethod<byte[], byte[]> WRITE = RpcMethod.forBytes("blob.write");
  private static final int[] NO_HOLDERS = {};
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RANGE_READ_DELAY = Duration.ofMillis(50);
  private static final Duration BLOB_READ_DELAY = Duration.ofMillis(150);
  private static final int MAX_LOCAL_READ_COUNT = 256;

  private final RpcEndpoint endpoint;
  private final BlobStore store;
  private final HedgedCaller writes;
  private final HedgedCaller rangeReads;
  private final HedgedCaller blobReads;
  private final Executor localReads =
      new ThreadPoolExecutor(
          0,
          MAX_LOCAL_READ_COUNT,
          1,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("blob-read").factory());

  public BlobClient(RpcEndpoint endpoint, BlobStore store) {
    this.endpoint = endpoint;
    this.store = store;
    writes = new HedgedCaller(endpoint, Duration.ofMillis(300));
    rangeReads = new HedgedCaller(endpoint, RANGE_READ_DELAY);
    blobReads = new HedgedCaller(endpoint, BLOB_READ_DELAY);
    endpoint.registerDiskHandler(READ, this::readLocalRange);
    endpoint.registerDiskHandler(
        WRITE,
        bytes -> {
          WriteRequest request = WriteRequest.decode(bytes);
          store.writeBlob(request.id(), request.content());
          return new byte[0];
        });
  }

  /**
   * Makes one durable copy for each of {@code replicaNodes}. A copy that is late or fails goes to
   * one of {@code spareNodes} on another machine instead. Cancelling the result stops further
   * copies.
   */
  public CompletableFuture<PartPlacement> writeReplicas(
      BlobId id,
      byte[] content,
      List<StorageNode> replicaNodes,
      List<StorageNode> spareNodes,
      Duration timeout) {
    return writeReplicas(id, content, replicaNodes, NO_HOLDERS, spareNodes, timeout);
  }

  /** The same, but sends nothing to {@code holderIds}, which have a durable copy. */
  CompletableFuture<PartPlacement> writeReplicas(
      BlobId id,
      byte[] content,
      List<StorageNode> replicaNodes,
      int[] holderIds,
      List<StorageNode> spareNodes,
      Duration timeout) {
    int sizeBytes = content.length;
    CompletableFuture<int[]> copies =
        startCopies(id, content, replicaNodes, holderIds, spareNodes, timeout);
    long digest = Manifest.computeDigest(content);
    CompletableFuture<PartPlacement> placement =
        copies.thenApply(nodeIds -> new PartPlacement(id.partIndex(), sizeBytes, digest, nodeIds));
    var _ = placement.whenComplete((_, _) -> copies.cancel(false));
    return placement;
  }

  /** Like {@link #writeReplicas}, without the digest for a manifest: returns the nodes' ids. */
  public CompletableFuture<int[]> writeCopies(
      BlobId id,
      byte[] content,
      List<StorageNode> replicaNodes,
      List<StorageNode> spareNodes,
      Duration timeout) {
    return startCopies(id, content, replicaNodes, NO_HOLDERS, spareNodes, timeout);
  }

  private CompletableFuture<int[]> startCopies(
      BlobId id,
      byte[] content,
      List<StorageNode> replicaNodes,
      int[] holderIds,
      List<StorageNode> spareNodes,
      Duration timeout) {
    byte[] request = new WriteRequest(id, content).encode();
    return new ReplicatedWrite(endpoint, replicaNodes, spareNodes, content.length)
        .start(
            writes,
            holderIds,
            node ->
                endpoint.callProcess(node.address(), node.incarnation(), WRITE, request, timeout));
  }

  public boolean hasLocalCopy(BlobId id) {
    return store.containsBlob(id);
  }

  /**
   * Reads from the local copy, or if that is absent, late or fails, with a hedged call to {@code
   * replica nodes}. Fails with {@code DATA_LOST} if all lack it, and {@code UNAVAILABLE} if some
   * did not answer.
   */
  public byte[] readRange(BlobId id, int offset, int length, List<StorageNode> replicaNodes) {
    return readRange(id, offset, length, () -> replicaNodes);
  }

  /** The same, for {@code replicaNodes} that are looked up only when they are needed. */
  public byte[] readRange(
      BlobId id, int offset, int length, Supplier<List<StorageNode>> replicaNodes) {
    ReadRequest request = new ReadRequest(id, offset, length);
    boolean isWhole = length == Integer.MAX_VALUE;
    Supplier<CompletableFuture<byte[]>> readRemote =
        () ->
            (isWhole ? blobReads : rangeReads)
                .callAny(
                    replicaNodes.get().stream().map(StorageNode::address).toList(),
                    READ,
                    request,
                    TIMEOUT);
    CompletableFuture<byte[]> local = store.containsBlob(id) ? startLocalRead(request) : null;
    Duration delay = isWhole ? BLOB_READ_DELAY : RANGE_READ_DELAY;
    if (local != null && awaitSuccess(local, delay.multipliedBy(endpoint.getTimeoutScale()))) {
      return local.join();
    }
    // A lookup of the replica nodes may wait for a leader, and must not hold up a late local read.
    List<CompletableFuture<byte[]>> reads =
        local == null
            ? List.of(readRemote.get())
            : List.of(
                local.orTimeout(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS),
                CompletableFuture.completedFuture(true)
                    .thenComposeAsync(_ -> readRemote.get(), Thread::startVirtualThread));
    CompletableFuture<byte[]> content = new CompletableFuture<>();
    CompletableFuture<?> allReads =
        CompletableFuture.allOf(
            reads.stream()
                .map(read -> read.thenAccept(content::complete))
                .toArray(CompletableFuture<?>[]::new));
    Futures.awaitResult(CompletableFuture.anyOf(content, allReads).handle((_, _) -> true));
    if (content.isDone()) {
      return content.join();
    }
    List<DeltaspanException> failures =
        reads.stream()
            .map(read -> DeltaspanException.from(read.handle((_, failure) -> failure).join()))
            .toList();
    throw new DeltaspanException(
        failures.stream()
            .map(DeltaspanException::getCode)
            .filter(code -> code != ErrorCode.DATA_LOST)
            .findFirst()
            .orElse(ErrorCode.DATA_LOST),
        "part %d of artifact %d has no readable copy on a live node %s"
            .formatted(
                id.partIndex(),
                id.artifactId(),
                failures.stream().map(DeltaspanException::getMessage).toList()));
  }

  /** The caller's thread must not touch the disk: a read that hangs cannot be interrupted. */
  private CompletableFuture<byte[]> startLocalRead(ReadRequest request) {
    try {
      return CompletableFuture.supplyAsync(() -> readLocalRange(request), localReads);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.failedFuture(
          new DeltaspanException(
              ErrorCode.UNAVAILABLE, MAX_LOCAL_READ_COUNT + " reads wait for the local disk"));
    }
  }

  private byte[] readLocalRange(ReadRequest request) {
    return store.readRange(request.id(), request.offset(), request.length());
  }

  private static boolean awaitSuccess(Future<?> read, Duration timeout) {
    try {
      read.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof Error error) {
        throw error;
      }
      return false;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    }
  }

  /** Makes a durable, verified local copy of a blob from {@code sources}, unless there is one. */
  public void copyBlob(BlobId id, List<StorageNode> sources) {
    if (store.findContent(id).isEmpty()) {
      store.writeBlob(id, readRange(id, 0, Integer.MAX_VALUE, sources));
    }
  }
}
