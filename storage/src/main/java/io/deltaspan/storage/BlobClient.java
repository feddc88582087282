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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final RpcEndpoint endpoint;
  private final BlobStore store;
  private final HedgedCaller writes;
  private final HedgedCaller rangeReads;
  private final HedgedCaller blobReads;

  public BlobClient(RpcEndpoint endpoint, BlobStore store) {
    this.endpoint = endpoint;
    this.store = store;
    writes = new HedgedCaller(endpoint, Duration.ofMillis(300));
    rangeReads = new HedgedCaller(endpoint, Duration.ofMillis(50));
    blobReads = new HedgedCaller(endpoint, Duration.ofMillis(150));
    endpoint.registerDiskHandler(
        READ, request -> store.readRange(request.id(), request.offset(), request.length()));
    endpoint.registerDiskHandler(
        WRITE,
        bytes -> {
          WriteRequest request = WriteRequest.decode(bytes);
          store.writeBlob(request.id(), request.content());
          return new byte[0];
        });
  }

  /**
   * Makes one durable copy for each of {@code holders}. A copy that is late or fails goes to one of
   * {@code spareNodes} on another machine instead. Cancelling the result stops further copies.
   */
  public CompletableFuture<PartPlacement> writeReplicas(
      BlobId id,
      byte[] content,
      List<StorageNode> holders,
      List<StorageNode> spareNodes,
      Duration timeout) {
    byte[] request = new WriteRequest(id, content).encode();
    int sizeBytes = content.length;
    CompletableFuture<int[]> copies =
        new ReplicatedWrite(endpoint, holders, spareNodes, sizeBytes)
            .start(writes, address -> endpoint.call(address, WRITE, request, timeout));
    long digest = Manifest.computeDigest(content);
    CompletableFuture<PartPlacement> placement =
        copies.thenApply(nodeIds -> new PartPlacement(id.partIndex(), sizeBytes, digest, nodeIds));
    var _ = placement.whenComplete((_, _) -> copies.cancel(false));
    return placement;
  }

  public boolean hasLocalCopy(BlobId id) {
    return store.containsBlob(id);
  }

  /**
   * Reads from the local copy, or else with a hedged call to {@code holders}. Fails with {@code
   * DATA_LOST} if all lack it, and {@code UNAVAILABLE} if some did not answer.
   */
  public byte[] readRange(BlobId id, int offset, int length, List<StorageNode> holders) {
    List<DeltaspanException> failures = new ArrayList<>();
    try {
      if (store.containsBlob(id)) {
        return store.readRange(id, offset, length);
      }
    } catch (DeltaspanException failure) {
      failures.add(failure);
    }
    List<String> addresses = holders.stream().map(StorageNode::address).toList();
    try {
      return Futures.awaitResult(
          (length == Integer.MAX_VALUE ? blobReads : rangeReads)
              .callAny(addresses, READ, new ReadRequest(id, offset, length), TIMEOUT));
    } catch (DeltaspanException failure) {
      failures.add(failure);
    }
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

  /** Makes a durable, verified local copy of a blob from {@code sources}, unless there is one. */
  public void copyBlob(BlobId id, List<StorageNode> sources) {
    if (store.findContent(id).isEmpty()) {
      store.writeBlob(id, readRange(id, 0, Integer.MAX_VALUE, sources));
    }
  }
}
