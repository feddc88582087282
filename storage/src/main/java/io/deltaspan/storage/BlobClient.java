package io.deltaspan.storage;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final RpcEndpoint endpoint;
  private final BlobStore store;

  public BlobClient(RpcEndpoint endpoint, BlobStore store) {
    this.endpoint = endpoint;
    this.store = store;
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

  /** Starts a write on each node; each future completes when that node's copy is durable. */
  public List<CompletableFuture<byte[]>> writeCopies(
      BlobId id, byte[] content, List<StorageNode> nodes, Duration timeout) {
    byte[] request = new WriteRequest(id, content).encode();
    return nodes.stream()
        .map(node -> endpoint.call(node.address(), WRITE, request, timeout))
        .toList();
  }

  public boolean hasLocalCopy(BlobId id) {
    return store.containsBlob(id);
  }

  /**
   * Reads from the local copy, or else from the first of {@code holders} that has an intact one.
   * Fails with {@code DATA_LOST} if all lack it, and {@code UNAVAILABLE} if some did not answer.
   */
  public byte[] readRange(BlobId id, int offset, int length, List<StorageNode> holders) {
    List<Supplier<byte[]>> reads = new ArrayList<>();
    if (store.containsBlob(id)) {
      reads.add(() -> store.readRange(id, offset, length));
    }
    ReadRequest request = new ReadRequest(id, offset, length);
    for (StorageNode holder : holders) {
      reads.add(() -> Futures.awaitResult(endpoint.call(holder.address(), READ, request, TIMEOUT)));
    }
    ErrorCode code = ErrorCode.DATA_LOST;
    List<String> causes = new ArrayList<>();
    for (Supplier<byte[]> read : reads) {
      try {
        return read.get();
      } catch (DeltaspanException failure) {
        code = failure.getCode() == ErrorCode.DATA_LOST ? code : failure.getCode();
        causes.add(failure.getMessage());
      }
    }
    throw new DeltaspanException(
        code,
        "part %d of artifact %d has no readable copy on a live node %s"
            .formatted(id.partIndex(), id.artifactId(), causes));
  }

  /** Makes a durable, verified local copy of a blob from {@code sources}, unless there is one. */
  public void copyBlob(BlobId id, List<StorageNode> sources) {
    if (!hasIntactCopy(id)) {
      store.writeBlob(id, readRange(id, 0, Integer.MAX_VALUE, sources));
    }
  }

  private boolean hasIntactCopy(BlobId id) {
    try {
      boolean isListed = store.containsBlob(id);
      if (isListed) {
        var _ = store.readRange(id, 0, Integer.MAX_VALUE);
      }
      return isListed;
    } catch (DeltaspanException _) {
      return false;
    }
  }
}
