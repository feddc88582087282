package io.deltaspan.control;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.PartId;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.control.model.StageResult;
import io.deltaspan.control.model.Upload;
import io.deltaspan.storage.ArtifactWriter;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.StorageNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs steps that read every input part and write {@link #PART_COUNT} parts. A job's spec is its
 * number of steps.
 */
public final class FakeStageDriver implements StageDriver {
  /** The stages of this user's jobs can be halved three times. */
  static final String HALVING_USER = "halving";

  /** The user whose jobs turn out to need more disk than exists. */
  static final String LARGE_OUTPUT_USER = "large-output";

  /** The user for whose jobs the scheduler's calls of the driver throw. */
  static final String UNREADABLE_USER = "unreadable";

  /** Runs on each participant before it reads. It may throw, or block until it is aborted. */
  public interface Hook {
    void interceptStage(StageAssignment assignment, int rank, BooleanSupplier isAborted);

    /** Runs on each participant once the {@code parts} that it has written are durable. */
    default void interceptResult(StageAssignment assignment, List<PartPlacement> parts) {}

    /** Runs within a pass of the scheduler, when it classifies the job and before it plans it. */
    default void interceptScheduling(JobRecord job) {}

    /** Runs on the leader before it opens the stage. It may throw. */
    default void interceptPlanning() {}

    /** Returns the plan of a stage, or null for the usual one. */
    default @Nullable StagePlan planStage(StageAssignment draft) {
      return null;
    }

    /** Returns the ids of the parts that a collective stage writes. */
    default int[] listWrittenParts(StageAssignment assignment) {
      return IntStream.range(0, PART_COUNT).toArray();
    }

    /** Returns whether the further output of a job with a committed step exceeds the disks. */
    default boolean exceedsDisks(JobRecord job) {
      return job.request().user().equals(LARGE_OUTPUT_USER);
    }

    /** Returns the uploaded chunks that every job reads. */
    default List<Upload> listUploads() {
      return List.of();
    }

    /** Returns what the node at {@code address} reports for its running steps. */
    default Duration measureBlockedTime(String address) {
      return Duration.ZERO;
    }
  }

  static final int PART_COUNT = 7;

  private final String address;
  private final BlobClient blobClient;
  private final Supplier<Hook> hook;
  private final Supplier<FakeTasks.Hook> taskHook;

  FakeStageDriver(
      String address,
      BlobClient blobClient,
      Supplier<Hook> hook,
      Supplier<FakeTasks.Hook> taskHook) {
    this.taskHook = taskHook;
    this.address = address;
    this.blobClient = blobClient;
    this.hook = hook;
  }

  static byte[] createContent(BlobId id) {
    return id.toString().getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public List<Upload> listUploads(JobRequest request) {
    return hook.get().listUploads();
  }

  @Override
  public boolean mayPlanTasks(JobRecord job) {
    hook.get().interceptScheduling(job);
    checkReadable(job);
    return job.request().user().startsWith(FakeTasks.USER);
  }

  private static void checkReadable(JobRecord job) {
    if (job.request().user().equals(UNREADABLE_USER)) {
      throw new IllegalStateException("the outputs are unreadable");
    }
  }

  @Override
  public StagePlan planStage(StageAssignment draft) {
    hook.get().interceptPlanning();
    StagePlan planned = hook.get().planStage(draft);
    if (planned != null) {
      return planned;
    }
    StagePlan step = draft.plan();
    return draft.job().request().user().equals(FakeTasks.USER)
        ? new StagePlan(
            StagePlan.Execution.TASKS,
            step.output(),
            step.inputIds(),
            step.parameters(),
            (double) draft.job().request().memoryBytes()
                / (double) (draft.participants().size() * ControlCluster.NODE_MEMORY_BYTES))
        : step;
  }

  @Override
  public double estimateOwnShare(StageAssignment draft, StagePlan plan) {
    return plan.memoryShare() / 10;
  }

  @Override
  public boolean canHalveStage(JobRecord job, int halvingCount) {
    return job.request().user().equals(HALVING_USER) && halvingCount < 3;
  }

  @Override
  public TaskProgram openTasks(StageAssignment assignment) {
    return new FakeTasks(assignment, address, taskHook);
  }

  @Override
  public RunningStage startStage(StageAssignment assignment) {
    List<StorageNode> nodes = assignment.participants().stream().map(NodeRecord::node).toList();
    int rank = nodes.stream().map(StorageNode::address).toList().indexOf(address);
    ArtifactWriter writer =
        new ArtifactWriter(
            blobClient,
            assignment.artifactId(),
            part -> assignment.selectReplicaNodes(part, nodes.get(rank).id()),
            assignment.writableNodes(),
            1 << 20);
    CompletableFuture<StageResult> result = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            hook.get().interceptStage(assignment, rank, result::isDone);
            for (int part : hook.get().listWrittenParts(assignment)) {
              if (PartId.getIndex(part) % nodes.size() == rank) {
                readPart(assignment, PartId.getIndex(part));
                writer.writePart(
                    part, createContent(BlobId.forPart(assignment.artifactId(), part)));
              }
            }
            int stepCount = assignment.job().steps().size() + 1;
            boolean lastStep = stepCount == assignment.job().request().spec().unpack(Integer.class);
            List<PartPlacement> parts = writer.awaitDurable();
            hook.get().interceptResult(assignment, parts);
            result.complete(new StageResult(parts, PackedJson.pack(stepCount), lastStep));
          } catch (RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    return new RunningStage() {
      @Override
      public CompletableFuture<StageResult> getResult() {
        return result;
      }

      @Override
      public JobRecord.Progress getProgress() {
        return new JobRecord.Progress("rank " + rank, 0.5);
      }

      @Override
      public Duration measureBlockedTime() {
        return hook.get().measureBlockedTime(address);
      }

      @Override
      public void abort() {
        DeltaspanException cause = new DeltaspanException(ErrorCode.UNAVAILABLE, "aborted");
        writer.abort(cause);
        result.completeExceptionally(cause);
      }
    };
  }

  @Override
  public long estimateRemainingBytes(JobRecord job) {
    checkReadable(job);
    return hook.get().exceedsDisks(job) && !job.steps().isEmpty()
        ? 1L << 55
        : job.request().diskBytes();
  }

  @Override
  public byte[] summarizeJob(JobRecord job) {
    return new byte[] {(byte) job.steps().size()};
  }

  private void readPart(StageAssignment assignment, int part) {
    for (ArtifactRecord artifact : assignment.artifacts()) {
      if (part >= artifact.partCount()) {
        continue;
      }
      BlobId id = artifact.resolveBlob(part);
      int[] replicaNodeIds = artifact.findReplicaNodeIds(part);
      List<StorageNode> replicaNodes =
          assignment.readableNodes().stream()
              .filter(
                  node ->
                      Arrays.stream(replicaNodeIds)
                          .anyMatch(replicaNodeId -> replicaNodeId == node.id()))
              .toList();
      if (!Arrays.equals(
          blobClient.readRange(id, 0, Integer.MAX_VALUE, replicaNodes), createContent(id))) {
        throw new IllegalStateException(id + " has the wrong content");
      }
    }
  }
}
