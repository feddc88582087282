package io.deltaspan.jobs.mst;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.mst.ForestOutput;
import io.deltaspan.engine.mst.ForestRunner;
import io.deltaspan.engine.mst.TerminalForest;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.ResourceEstimate;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.stage.CellAssigner;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the minimum spanning forest of a snapshot, in one stage. */
public final class MstJob implements JobType<MstRequest> {
  private static final long FOREST_MEMORY_PER_EDGE = 15;
  private static final long FOREST_MEMORY_PER_CUT_EDGE = 36;

  /** What the passes of a tree keep beside their half of the budget, and that half. */
  private static final long FOREST_MEMORY_PER_VERTEX = 2 * 5;

  private static final long FOREST_MEMORY_PER_BOUNDARY_VERTEX = 2 * 40;

  /** Per stored edge, its packed row and two targets; then per word of a distance, its two arcs. */
  private static final long TERMINAL_MEMORY_PER_EDGE = 20;

  private static final long TERMINAL_MEMORY_PER_EDGE_WORD = 16;
  private static final long TERMINAL_MEMORY_PER_VERTEX_WORD = 24;

  /**
   * What a job of this type was asked; {@code terminalAddresses} are distinct and in the user's
   * order.
   */
  public record Spec(WeightFormat weightFormat, long @Nullable [] terminalAddresses) {
    public static Spec decode(JobRecord job) {
      return job.request().spec().unpackStrictly(Spec.class);
    }
  }

  @Override
  public JobKind getKind() {
    return JobKind.MST;
  }

  @Override
  public Endpoint<MstRequest> getEndpoint() {
    return new Endpoint<>(
        "mst",
        "Computes the minimum spanning forest, or a forest over terminals.",
        MstRequest.class,
        BodyLimit.SOURCES);
  }

  @Override
  public JobRequest prepareJob(Submission submission, MstRequest request) {
    SnapshotRecord snapshot = submission.services().getSnapshot(request);
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    if (request.terminals() == null) {
      return submission.createRequest(
          snapshot, estimateResources(layout), new Spec(layout.weightFormat(), null));
    }
    List<String> names =
        request.terminals().stream()
            .distinct()
            .limit(TerminalForest.MAX_TERMINAL_COUNT + 1)
            .toList();
    if (names.isEmpty() || names.size() > TerminalForest.MAX_TERMINAL_COUNT) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "a job takes 1 to %d terminals, not %d"
              .formatted(TerminalForest.MAX_TERMINAL_COUNT, request.terminals().size()));
    }
    long[] addresses =
        submission.services().resolver().resolveAddresses(snapshot, "terminal", names);
    return submission.createRequest(
        snapshot,
        estimateTerminalResources(layout),
        new Spec(layout.weightFormat(), Arrays.stream(addresses).distinct().toArray()));
  }

  @Override
  public StageProgram createProgram(StageContext context) {
    long[] terminals = Spec.decode(context.getJob()).terminalAddresses();
    AssignedSnapshot snapshot =
        context.assignSnapshot(
            terminals == null ? CellAssigner.Order.CONTIGUOUS : CellAssigner.Order.INTERLEAVED);
    return worker -> {
      ForestOutput forest =
          terminals == null
              ? ForestRunner.runForest(worker, snapshot)
              : TerminalForest.runForest(worker, snapshot, terminals, worker::writePart);
      return new StageProgram.Outcome(forest, forest.counters(), true);
    };
  }

  @Override
  public Job.Summary describeResult(JobRecord job) {
    ForestOutput forest = StageOutput.decodeDetails(job, ForestOutput.class).getFirst();
    Spec spec = Spec.decode(job);
    WeightFormat format = spec.weightFormat();
    return new Job.Summary(
        null,
        forest.edgeCount(),
        format.formatSum(forest.totalWeight()),
        forest.componentCount(),
        null,
        null,
        null,
        spec.terminalAddresses() == null ? null : spec.terminalAddresses().length,
        forest.lowerBound() == null ? null : format.formatLowerBound(forest.lowerBound()),
        null);
  }

  public static ResourceEstimate estimateTerminalResources(SnapshotLayout layout) {
    WeightFormat format = layout.weightFormat();
    long wordCount =
        1L + Math.max(format.float64() ? 2 : 1, format.toDistanceLayout().getWordCount());
    long edgeBytes = TERMINAL_MEMORY_PER_EDGE + TERMINAL_MEMORY_PER_EDGE_WORD * wordCount;
    long slotCount =
        layout.vertexCount() + GraphShape.countMirrors(layout) + 2 * layout.cutEdgeCount();
    return new ResourceEstimate(
        edgeBytes * (layout.edgeCount() + layout.cutEdgeCount())
            + TERMINAL_MEMORY_PER_VERTEX_WORD * wordCount * slotCount,
        edgeBytes * Arrays.stream(layout.cellEdgeCounts()).max().orElse(0),
        layout.edgeCount() / Byte.SIZE);
  }

  private static ResourceEstimate estimateResources(SnapshotLayout layout) {
    long passBytes =
        FOREST_MEMORY_PER_VERTEX * (layout.vertexCount() + GraphShape.countMirrors(layout))
            + FOREST_MEMORY_PER_BOUNDARY_VERTEX
                * (layout.boundaryVertexCount() + layout.hubCount());
    return new ResourceEstimate(
        Math.max(
            passBytes,
            FOREST_MEMORY_PER_EDGE * layout.edgeCount()
                + FOREST_MEMORY_PER_CUT_EDGE * layout.cutEdgeCount()),
        0,
        layout.edgeCount() / Byte.SIZE);
  }
}
