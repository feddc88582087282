package io.deltaspan.jobs.backup;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.storage.BlobId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The plan of one stage: the parts of some artifacts, cut into tasks. The job's last stage has no
 * artifacts. The first task of every stage has no parts, since a stage needs a task.
 *
 * @param artifactIds the artifacts, by their ids in the backup
 * @param endPosition the number of the job's artifacts that are done after this stage
 * @param startFraction the share of the job's bytes that earlier stages have done
 * @param partBytes the largest average size of an artifact's parts
 * @param newIds for a restore, the artifacts that the details of jobs in this batch may name
 * @param newBackupId the backup that the job creates, if it does
 */
record PartBatch(
    String sourceId,
    List<Long> artifactIds,
    List<List<Part>> tasks,
    int endPosition,
    double startFraction,
    double endFraction,
    long partBytes,
    Map<Long, Long> newIds,
    @Nullable String newBackupId) {
  /**
   * One part.
   *
   * @param position of its artifact in {@code artifactIds}
   * @param readerId an artifact that has the part and can be opened, unlike a deleted origin
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({"position", "index", "reader_id"})
  record Part(int position, int index, long readerId) {}

  /** Bounds the plan, and the reports of the nodes. */
  static final int MAX_PART_COUNT = 1 << 16;

  private static final long TASK_BYTES = 16 << 20;
  private static final int MAX_TASK_PART_COUNT = 64;

  /**
   * Creates the batch of {@code artifacts}, which are among those of {@code order} from {@code
   * startPosition} to before {@code endPosition}.
   */
  static PartBatch create(
      String sourceId,
      List<ArtifactEntry> order,
      int startPosition,
      int endPosition,
      List<ArtifactEntry> artifacts,
      List<List<Part>> tasks,
      Map<Long, Long> newIds,
      @Nullable String newBackupId) {
    double totalBytes = Math.max(1, sumSizes(order));
    return new PartBatch(
        sourceId,
        artifacts.stream().map(ArtifactEntry::id).toList(),
        Stream.concat(Stream.of(List.<Part>of()), tasks.stream()).toList(),
        endPosition,
        sumSizes(order.subList(0, startPosition)) / totalBytes,
        sumSizes(order.subList(0, endPosition)) / totalBytes,
        artifacts.stream().mapToLong(PartBatch::estimatePartBytes).max().orElse(0),
        newIds,
        newBackupId);
  }

  static long sumSizes(List<ArtifactEntry> artifacts) {
    return artifacts.stream().mapToLong(ArtifactEntry::sizeBytes).sum();
  }

  private static long estimatePartBytes(ArtifactEntry artifact) {
    return artifact.sizeBytes() / Math.max(1, artifact.countStoredBlobs() - 1);
  }

  /** Streams the indexes of the parts that {@code artifact} stores, without its manifest. */
  static IntStream streamStoredParts(ArtifactEntry artifact) {
    return IntStream.range(0, artifact.countParts()).filter(artifact::storesPart);
  }

  /** Cuts {@code parts} of {@code artifacts} into tasks of consecutive ones. */
  static List<List<Part>> cutTasks(List<Part> parts, List<ArtifactEntry> artifacts) {
    long[] partBytes = artifacts.stream().mapToLong(PartBatch::estimatePartBytes).toArray();
    List<List<Part>> tasks = new ArrayList<>();
    long taskBytes = TASK_BYTES;
    for (Part part : parts) {
      if (taskBytes >= TASK_BYTES) {
        tasks.add(new ArrayList<>());
        taskBytes = 0;
      }
      tasks.getLast().add(part);
      taskBytes += Math.max(partBytes[part.position()], TASK_BYTES / MAX_TASK_PART_COUNT);
    }
    return tasks;
  }

  BlobId getBlobId(Part part) {
    return new BlobId(artifactIds.get(part.position()), part.index());
  }

  @JsonIgnore
  boolean isLast() {
    return artifactIds.isEmpty();
  }
}
