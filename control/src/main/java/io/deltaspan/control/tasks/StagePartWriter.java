package io.deltaspan.control.tasks;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PartId;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.storage.ArtifactWriter;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.StorageNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** The parts that one node writes in a stage, with their placements and totals. Thread-safe. */
final class StagePartWriter {
  private record WrittenPart(PartPlacement placement, byte[] totals) {}

  private final NodeServices services;
  private final StageAssignment assignment;
  private final TaskSet tasks;
  private final List<ArtifactWriter> writers = new CopyOnWriteArrayList<>();
  private final Map<Integer, WrittenPart> writtenParts = new ConcurrentHashMap<>();

  StagePartWriter(NodeServices services, StageAssignment assignment, TaskSet tasks) {
    this.services = services;
    this.assignment = assignment;
    this.tasks = tasks;
    var _ = addWriter(assignment.writableNodes());
  }

  /** Blocks while too much content is not yet durable. */
  CompletableFuture<?> writePart(int partId, byte[] content) {
    return recordWrite(partId, content, writers.getFirst().startWrite(partId, content));
  }

  /** Completes the copies of local parts, with the totals and digests of their content. Blocks. */
  CompletableFuture<?> rewriteParts(Map<Integer, int[]> holderIdsByPart, Set<Integer> avoidedIds) {
    List<StorageNode> nodes =
        assignment.writableNodes().stream()
            .filter(node -> !avoidedIds.contains(node.id()))
            .toList();
    ArtifactWriter writer = addWriter(nodes);
    List<CompletableFuture<?>> writes = new ArrayList<>();
    holderIdsByPart.forEach(
        (part, holderIds) -> {
          byte[] content = services.store().readRange(getBlobId(part), 0, Integer.MAX_VALUE);
          List<StorageNode> replicaNodes =
              assignment.selectReplicaNodes(nodes, PartId.getIndex(part), 0, holderIds);
          writes.add(
              recordWrite(
                  part, content, writer.startWrite(part, content, replicaNodes, holderIds)));
        });
    return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns whether this node has a copy of each of the task's parts. */
  boolean holdsParts(TaskSet.Task task) {
    return Arrays.stream(task.outputParts())
        .allMatch(part -> services.store().containsBlob(getBlobId(part)));
  }

  /**
   * Streams the ids of the local copies from any writer, an earlier leader's manifests included.
   */
  IntStream streamHeldParts() {
    long firstId = assignment.artifactId();
    return services
        .store()
        .streamArtifacts(firstId)
        .takeWhile(parts -> parts.artifactId() - firstId < assignment.plan().listLayers().size())
        .flatMapToInt(
            parts ->
                Arrays.stream(parts.partIndexes())
                    .map(index -> PartId.pack((int) (parts.artifactId() - firstId), index)));
  }

  List<PartPlacement> listPlacements() {
    return writtenParts.values().stream().map(WrittenPart::placement).toList();
  }

  byte[] addTotals(int[] parts) {
    List<byte[]> operands = new ArrayList<>();
    for (int part : parts) {
      WrittenPart written = writtenParts.get(part);
      if (written == null) {
        throw new DeltaspanException(
            ErrorCode.UNAVAILABLE, "this node has not written " + getBlobId(part));
      }
      operands.add(written.totals());
    }
    return tasks.addTotals(operands);
  }

  void abortWrites(DeltaspanException cause) {
    writers.forEach(writer -> writer.abort(cause));
  }

  private CompletableFuture<?> recordWrite(
      int partId, byte[] content, CompletableFuture<PartPlacement> write) {
    byte[] totals = tasks.readTotals(partId, content);
    return write.thenAccept(
        placement -> writtenParts.put(partId, new WrittenPart(placement, totals)));
  }

  private ArtifactWriter addWriter(List<StorageNode> nodes) {
    ArtifactWriter writer =
        new ArtifactWriter(
            services.blobs(),
            assignment.artifactId(),
            part -> assignment.selectReplicaNodes(nodes, part, 0),
            nodes,
            services.writeWindowBytes());
    writers.add(writer);
    return writer;
  }

  private BlobId getBlobId(int partId) {
    return BlobId.forPart(assignment.artifactId(), partId);
  }
}
