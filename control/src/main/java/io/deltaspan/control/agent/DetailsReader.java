package io.deltaspan.control.agent;

import io.deltaspan.control.model.JobDetails;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.StorageNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Reads the details of complete jobs from their blobs, in bounded memory. Thread-safe. */
final class DetailsReader {
  interface BlobSource {
    /** Returns at most the first {@code length} bytes of the blob. */
    byte[] readPrefix(BlobId id, int length, List<StorageNode> replicaNodes);
  }

  private static final int PREFIX_BYTES = 512 << 10;

  /** A read holds about four copies of its blob, which can have several megabytes. */
  private static final long HEAP_BYTES_PER_LARGE_READ = 256 << 20;

  private final BlobSource blobs;
  private final Semaphore largeReads;

  DetailsReader(BlobSource blobs, long heapBytes) {
    this.blobs = blobs;
    largeReads =
        new Semaphore(
            Math.clamp(heapBytes / HEAP_BYTES_PER_LARGE_READ, 1, Integer.MAX_VALUE), true);
  }

  JobDetails readDetails(BlobId id, List<StorageNode> replicaNodes) {
    JobDetails details = readIfSmall(id, replicaNodes);
    if (details != null) {
      return details;
    }
    // No timeout: BUSY would tell a repeated submission that its job was not accepted.
    largeReads.acquireUninterruptibly();
    try {
      return JobDetails.decodeBlob(blobs.readPrefix(id, Integer.MAX_VALUE, replicaNodes));
    } finally {
      largeReads.release();
    }
  }

  /** Asks all replica nodes at once, since a paused one must not delay the status of a job. */
  private @Nullable JobDetails readIfSmall(BlobId id, List<StorageNode> replicaNodes) {
    CompletableFuture<byte[]> content = new CompletableFuture<>();
    CompletableFuture<?>[] reads =
        replicaNodes.stream()
            .map(
                replicaNode ->
                    CompletableFuture.runAsync(
                        () ->
                            content.complete(
                                blobs.readPrefix(id, PREFIX_BYTES, List.of(replicaNode))),
                        Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(content, CompletableFuture.allOf(reads)).handle((_, _) -> true).join();
    // After failures of all, one read in turn reports every replica node's cause.
    byte[] prefix =
        content.isDone() ? content.join() : blobs.readPrefix(id, PREFIX_BYTES, replicaNodes);
    return prefix.length < PREFIX_BYTES ? JobDetails.decodeBlob(prefix) : null;
  }
}
