package io.deltaspan.jobs.load;

import io.deltaspan.api.EncodedUpload;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.Upload;
import io.deltaspan.ingest.input.LoadRequestValidator;
import io.deltaspan.ingest.input.UploadedFile;
import io.deltaspan.storage.ArtifactWriter;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobSpace;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.tables.compression.ZstdBlocks;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Writes uploaded chunks as the blobs of leased artifacts, and reads them for loads. */
public final class UploadService {
  private record WrittenPart(int sizeBytes, int[] nodeIds) {}

  /** Shorter than a client's timeout, so that the client repeats the chunk on another node. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration BUFFER_TIMEOUT = Duration.ofSeconds(10);

  /** The connections of one client. */
  private static final int MIN_BUFFER_COUNT = 16;

  private static final int SMALL_CHUNK_BYTES = 64 << 10;

  private final BlobClient blobs;
  private final Supplier<ControlPlane> control;
  private final ChunkIds chunkIds;

  /** The uploads that have the buffer of one part. */
  private final Semaphore buffers;

  /** The parts of all uploads that are received and not yet durable. */
  private final Semaphore window;

  public UploadService(
      BlobClient blobs, Supplier<ControlPlane> control, String clusterSecret, long memoryBytes) {
    this.blobs = blobs;
    this.control = control;
    chunkIds = new ChunkIds(clusterSecret);
    int partCount = ArtifactWriter.computeWindowBytes(memoryBytes) / Upload.PART_BYTES;
    window = new Semaphore(Math.max(2, partCount), true);
    buffers = new Semaphore(Math.max(MIN_BUFFER_COUNT, 2 * partCount), true);
  }

  /**
   * Stores up to {@code maxCopyCount} copies of {@code content}, the first on this node. Throws
   * BUSY if the chunk would take the room for repair. If loads leave this node out, it passes a
   * small chunk on to others, and throws UNAVAILABLE for a larger one.
   */
  public UploadedChunk acceptUpload(InputStream content, int maxCopyCount, int nodeId) {
    return storeChunk(new ChunkEncoder(content), maxCopyCount, nodeId);
  }

  /** Like {@link #acceptUpload}, for the {@link EncodedUpload} of {@code decodedBytes}. */
  public UploadedChunk acceptEncodedUpload(
      InputStream content, int decodedBytes, int maxCopyCount, int nodeId) {
    return storeChunk(ChunkEncoder.wrapEncoded(content, decodedBytes), maxCopyCount, nodeId);
  }

  private UploadedChunk storeChunk(ChunkEncoder content, int maxCopyCount, int nodeId) {
    Upload.Grant ownGrant = control.get().openUpload(nodeId);
    byte[] head = ownGrant.replicaNodes().isEmpty() ? readHead(content) : null;
    Upload.Grant grant =
        head != null && head.length < SMALL_CHUNK_BYTES
            ? control.get().openUpload(Upload.ANY_NODE_ID)
            : ownGrant;
    if (grant.replicaNodes().isEmpty()) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "node " + nodeId + " takes no part in loads now; upload to a node whose state is up");
    }
    try {
      List<WrittenPart> parts =
          writeParts(
              head != null ? head : readHead(content), content, grant, Math.max(1, maxCopyCount));
      int storedBytes = parts.stream().mapToInt(WrittenPart::sizeBytes).sum();
      // The limit on leases bounds the chunks of one disk block to 200 MB.
      if (storedBytes > BlobSpace.BLOCK_BYTES) {
        control.get().admitUpload(grant.artifactId(), storedBytes);
      }
      int sizeBytes = content.getSizeBytes();
      return new UploadedChunk(
          chunkIds.createId(grant.artifactId(), sizeBytes, content.isEncoded() ? storedBytes : 0),
          parts.stream()
              .flatMapToInt(part -> Arrays.stream(part.nodeIds()))
              .distinct()
              .boxed()
              .toList(),
          sizeBytes);
    } catch (IOException | RuntimeException failure) {
      // The response does not wait for a leader; without one, the lease expires.
      var _ =
          CompletableFuture.runAsync(
              () -> control.get().releaseUpload(grant.artifactId()), Thread::startVirtualThread);
      throw failure instanceof RuntimeException unchecked ? unchecked : describeFailure(failure);
    }
  }

  private static byte[] readHead(InputStream content) {
    try {
      return content.readNBytes(SMALL_CHUNK_BYTES);
    } catch (IOException failure) {
      throw describeFailure(failure);
    }
  }

  private static DeltaspanException describeFailure(Exception failure) {
    return new DeltaspanException(
        ErrorCode.UNAVAILABLE, "cannot receive an uploaded chunk: " + failure, failure);
  }

  /** Each part is replicated while the next one is received. */
  private List<WrittenPart> writeParts(
      byte[] head, InputStream content, Upload.Grant grant, int maxCopyCount) throws IOException {
    List<StorageNode> replicaNodes = grant.replicaNodes().stream().limit(maxCopyCount).toList();

    if (head.length < SMALL_CHUNK_BYTES) {
      return List.of(Futures.awaitResult(writePart(grant, replicaNodes, 0, head)));
    }
    List<CompletableFuture<WrittenPart>> writes = new ArrayList<>();
    acquireBuffer();
    try {
      byte[] buffer = Arrays.copyOf(head, Upload.PART_BYTES);
      int length =
          head.length + content.readNBytes(buffer, head.length, buffer.length - head.length);
      for (; length > 0; length = content.readNBytes(buffer, 0, buffer.length)) {

        writes.stream().filter(CompletableFuture::isDone).forEach(Futures::awaitResult);
        byte[] part = length == buffer.length ? buffer : Arrays.copyOf(buffer, length);
        // A small chunk does not wait for the window.
        window.acquireUninterruptibly();
        writes.add(
            writePart(grant, replicaNodes, writes.size(), part)
                .whenComplete((_, _) -> window.release()));
      }
    } finally {
      buffers.release();
      // After a failure too, so that no blob is written after the release of its lease.
      writes.forEach(write -> write.handle((_, _) -> true).join());
    }
    return writes.stream().map(Futures::awaitResult).toList();
  }

  /** Reports every failure in the result, and has copied {@code part} when it returns. */
  private CompletableFuture<WrittenPart> writePart(
      Upload.Grant grant, List<StorageNode> replicaNodes, int partIndex, byte[] part) {
    BlobId id = new BlobId(grant.artifactId(), partIndex);
    int sizeBytes = part.length;
    return CompletableFuture.completedFuture(part)
        .thenCompose(
            bytes -> blobs.writeCopies(id, bytes, replicaNodes, grant.spareNodes(), WRITE_TIMEOUT))
        .thenApply(nodeIds -> new WrittenPart(sizeBytes, nodeIds));
  }

  private void acquireBuffer() {
    try {
      if (!buffers.tryAcquire(BUFFER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new DeltaspanException(
            ErrorCode.BUSY, "the node receives too many uploads at once; retry later");
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    }
  }

  /** Deletes the chunk, unless a job owns it. */
  public void releaseChunk(String chunkId) {
    LoadRequestValidator.validateChunkId(chunkId);
    control.get().releaseUpload(chunkIds.findArtifactId(chunkId));
  }

  List<Upload> identifyUploads(List<UploadedChunk> chunks) {
    return chunks.stream().map(chunkIds::identifyUpload).toList();
  }

  /** Returns a thread-safe reader of the chunks' content. */
  public UploadedFile.UploadReader createReader(Map<Integer, StorageNode> readableNodes) {
    UploadedFile.UploadReader stored = createStoredReader(readableNodes);
    Queue<EncodedUpload.Decoder> idleDecoders = new ConcurrentLinkedQueue<>();
    return (chunk, offset, target) -> {
      int encodedBytes = ChunkIds.parseEncodedBytes(chunk.chunkId());
      if (encodedBytes == 0) {
        stored.readFully(chunk, offset, target);
        return;
      }
      EncodedUpload.Decoder decoder =
          Objects.requireNonNullElseGet(
              idleDecoders.poll(), () -> new EncodedUpload.Decoder(ZstdBlocks::decompressBlock));
      decoder.readFully(
          (start, length) -> {
            byte[] bytes = new byte[length];
            stored.readFully(chunk, start, ByteBuffer.wrap(bytes));
            return bytes;
          },
          encodedBytes,
          chunk.sizeBytes(),
          offset,
          target.duplicate());
      idleDecoders.add(decoder);
    };
  }

  /** Returns a reader that asks the catalog for a chunk's replica nodes if the named ones fail. */
  private UploadedFile.UploadReader createStoredReader(Map<Integer, StorageNode> readableNodes) {
    Map<Long, List<StorageNode>> currentReplicaNodes = new ConcurrentHashMap<>();
    return (chunk, offset, target) -> {
      long artifactId = ChunkIds.parseArtifactId(chunk.chunkId());
      List<StorageNode> replicaNodes =
          currentReplicaNodes.getOrDefault(
              artifactId, selectNodes(chunk.nodeIds().stream(), readableNodes));
      try {
        readRange(chunk, offset, target.duplicate(), replicaNodes);
      } catch (DeltaspanException failure) {
        ArtifactRecord artifact = control.get().getArtifacts(List.of(artifactId)).getFirst();
        List<StorageNode> current =
            selectNodes(Arrays.stream(artifact.findReplicaNodeIds(0)).boxed(), readableNodes);
        if (replicaNodes.containsAll(current)) {
          throw failure;
        }
        currentReplicaNodes.put(artifactId, current);
        readRange(chunk, offset, target.duplicate(), current);
      }
    };
  }

  private static List<StorageNode> selectNodes(
      Stream<Integer> ids, Map<Integer, StorageNode> nodes) {
    return ids.map(nodes::get).filter(Objects::nonNull).toList();
  }

  private void readRange(
      UploadedChunk chunk, int offset, ByteBuffer target, List<StorageNode> replicaNodes) {
    long artifactId = ChunkIds.parseArtifactId(chunk.chunkId());
    for (int position = offset, length; target.hasRemaining(); position += length) {
      int start = position % Upload.PART_BYTES;
      length = Math.min(target.remaining(), Upload.PART_BYTES - start);
      BlobId id = new BlobId(artifactId, position / Upload.PART_BYTES);
      try {
        target.put(blobs.readRange(id, start, length, replicaNodes), 0, length);
      } catch (DeltaspanException failure) {
        throw failure.getCode() == ErrorCode.DATA_LOST || replicaNodes.isEmpty()
            ? chunkIds.identifyUpload(chunk).createLostError()
            : failure;
      }
    }
  }
}
