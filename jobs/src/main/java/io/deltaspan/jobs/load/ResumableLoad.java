package io.deltaspan.jobs.load;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotColumns;
import io.deltaspan.format.snapshot.SnapshotLayers;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.ingest.columns.ColumnWriter;
import io.deltaspan.ingest.input.InputDigester;
import io.deltaspan.ingest.input.InputGenerator;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.LoadCheckpoints;
import io.deltaspan.ingest.input.LoadFingerprint;
import io.deltaspan.ingest.input.LoadedEdges;
import io.deltaspan.ingest.input.NameDictionary;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.ingest.partition.SnapshotBuilder;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A load in three phases: reading the edges, finding the cells, and writing them. The first two may
 * end with a checkpoint, from which an attempt after a fault continues. The workers do not wait for
 * its commit (journal/resumable-loads.md).
 */
public final class ResumableLoad {
  /**
   * A checkpoint of the input that has this fingerprint.
   *
   * @param edges null if the checkpoint has the cells
   */
  record Checkpoint(
      @Nullable LoadFingerprint fingerprint,
      LoadCheckpoints.@Nullable Edges edges,
      int cellPartCount) {}

  private record Stored(long artifactId, Checkpoint checkpoint) {}

  private record Input(@Nullable LoadFingerprint fingerprint, LoadedEdges edges) {}

  /** A load with a smaller estimate of its snapshot takes under a second, and is one stage. */
  private static final long MIN_SNAPSHOT_BYTES = 1 << 20;

  /** Edges whose reading took less per stored byte and worker are as quickly read again. */
  private static final long MIN_READ_NANOS_PER_BYTE = 100;

  /** Three copies of the edges, as many of the snapshot, the spill files and a margin. */
  private static final int FREE_DISK_FACTOR = 12;

  private final StageContext context;
  private final LoadSpec spec;
  private final InputReader.NodeContext nodeContext;
  private final boolean writesCheckpoints;

  ResumableLoad(StageContext context, LoadSpec spec, InputReader.NodeContext nodeContext) {
    this.context = context;
    this.spec = spec;
    this.nodeContext = nodeContext;
    writesCheckpoints = context.getPlan().output() == StagePlan.Output.CHECKPOINT;
  }

  /** Plans the next stage of a load. */
  public static StagePlan planStage(StageAssignment draft) {
    boolean endsWithCheckpoint =
        draft.job().request().diskBytes() >= MIN_SNAPSHOT_BYTES
            && findCheckpoint(draft.job(), false) == null;
    return endsWithCheckpoint
        ? draft.plan().withCheckpoint(StagePlan.Execution.COLLECTIVE)
        : draft.plan().withLayers(Collections.nCopies(SnapshotLayers.LAYER_COUNT, LayerPlan.NEW));
  }

  private static @Nullable Stored findCheckpoint(JobRecord job, boolean hasEdges) {
    return job.details().checkpoints().stream()
        .map(
            step -> new Stored(step.artifactId(), StageOutput.decodeDetail(step, Checkpoint.class)))
        .filter(stored -> (stored.checkpoint().edges() != null) == hasEdges)
        .findFirst()
        .orElse(null);
  }

  /** Collective: writes the remaining checkpoints and the snapshot. */
  LoadDetail loadSnapshot(Worker worker, LoadMemory memory) {
    Input input = obtainEdges(worker, memory);
    LoadedEdges edges = input.edges();
    NameDictionary names = edges.names();
    ColumnWriter columns = ColumnWriter.forLoad(worker, memory, spec.files(), nodeContext, edges);
    SnapshotLayout layout =
        writeCells(
            worker,
            input.fingerprint(),
            new SnapshotBuilder(
                worker,
                memory.withPayload(edges.estimatePayloadBytesPerEdge()),
                edges.chunks(),
                edges.skippedRows(),
                edges.declaredVertices(),
                edges.directed(),
                edges.weightFormat(),
                names != null,
                cell -> {
                  columns.addCell(cell);
                  if (names != null) {
                    names.addCell(cell);
                  }
                }));
    TextIds textIds =
        names == null
            ? null
            : names.writeNames(
                worker,
                SnapshotLayers.getTopologyPart(layout.countCells() + layout.directoryShardCount()));
    List<String> notes = new ArrayList<>(edges.notes());
    SnapshotColumns storedColumns = columns.writeLayers(layout, notes);
    return new LoadDetail(
        layout,
        textIds,
        notes,
        input.fingerprint(),
        edges.columnNames(),
        null,
        edges.schema(),
        storedColumns);
  }

  private Input obtainEdges(Worker worker, LoadMemory memory) {
    Stored stored = findCheckpoint(context.getJob(), true);
    if (stored != null) {
      worker.reportProgress("reading the checkpoint", 0);
      PartSource parts = context.getReader().openArtifact(stored.artifactId());
      LoadCheckpoints.Edges edges = Objects.requireNonNull(stored.checkpoint().edges());
      return new Input(
          stored.checkpoint().fingerprint(),
          LoadCheckpoints.readEdges(worker, memory, edges, parts));
    }
    long startNanos = System.nanoTime();
    Input input = readInput(worker, memory);
    // The checkpoint has no attributes, and no lines for their errors.
    if (writesCheckpoints
        && input.edges().attributes() == null
        && isWorthStoring(worker, input.edges(), System.nanoTime() - startNanos)) {
      worker.finishCheckpoint(
          new Checkpoint(
              input.fingerprint(), LoadCheckpoints.writeEdges(worker, input.edges()), 0));
    }
    return input;
  }

  private Input readInput(Worker worker, LoadMemory memory) {
    LoadRequest files = spec.files();
    if (files == null) {
      return new Input(
          null,
          InputGenerator.generateEdges(worker, Objects.requireNonNull(spec.generator()), memory));
    }
    InputDigester digester = new InputDigester(worker.getExchange(), files, nodeContext);
    LoadedEdges edges =
        InputReader.readEdges(worker, files, nodeContext.withDigester(digester), memory);
    return new Input(digester.computeFingerprint(), edges);
  }

  /**
   * Collective: true if the disks have room, and the input is slow to read, or the load has already
   * had a fault.
   */
  private boolean isWorthStoring(Worker worker, LoadedEdges edges, long readNanos) {
    long ownBytes = LoadCheckpoints.countBytes(edges.chunks());
    long workerBytes = Reductions.maxValue(worker.getExchange(), ownBytes);
    boolean isSlow = readNanos > MIN_READ_NANOS_PER_BYTE * workerBytes;
    boolean lacksRoom =
        nodeContext.spillDirectory().freeBytes().getAsLong()
            < FREE_DISK_FACTOR * workerBytes * worker.countNodeWorkers();
    return spec.files() != null
        && Reductions.matchAny(worker.getExchange(), isSlow || context.getJob().attemptCount() > 1)
        && !Reductions.matchAny(worker.getExchange(), lacksRoom);
  }

  private SnapshotLayout writeCells(
      Worker worker, @Nullable LoadFingerprint fingerprint, SnapshotBuilder builder) {
    Stored stored = findCheckpoint(context.getJob(), false);
    // An imported file may have changed since the previous attempt.
    if (stored != null && Objects.equals(stored.checkpoint().fingerprint(), fingerprint)) {
      PartSource parts = context.getReader().openArtifact(stored.artifactId());
      return builder.writePartition(
          LoadCheckpoints.readCells(worker, stored.checkpoint().cellPartCount(), parts));
    }
    return builder.partitionAndWrite(
        Optimization.listEnabled().contains(Optimization.HUB_DELEGATION)
            ? PartitionOptions.DEFAULT
            : new PartitionOptions(PartitionOptions.NO_HUBS, PartitionOptions.AUTOMATIC),
        share -> {
          if (writesCheckpoints) {
            int partCount = LoadCheckpoints.writeCells(worker, share.get());
            worker.finishCheckpoint(new Checkpoint(fingerprint, null, partCount));
          }
        });
  }
}
