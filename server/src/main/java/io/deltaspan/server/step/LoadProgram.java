package io.deltaspan.server.step;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.SpillStore;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.ingest.derive.SnapshotDeriver;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.InputGenerator;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.InputScanner;
import io.deltaspan.ingest.input.LoadFingerprint;
import io.deltaspan.ingest.input.LoadedEdges;
import io.deltaspan.ingest.input.NameDictionary;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.ingest.partition.SnapshotBuilder;
import io.deltaspan.runtime.Remedy;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import io.deltaspan.server.record.LoadDetail;
import io.deltaspan.server.record.LoadSpec;
import io.deltaspan.storage.PartPlacement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads or generates edges and partitions them into a snapshot, or derives one. */
final class LoadProgram implements StepProgram {
  private static final Logger LOG = LoggerFactory.getLogger(LoadProgram.class);

  private final StepContext context;
  private final LoadSpec spec;
  private final InputReader.NodeContext nodeContext;

  LoadProgram(StepContext context, LoadInputs inputs) {
    this.context = context;
    spec = context.getJob().request().spec().unpackStrictly(LoadSpec.class);
    nodeContext =
        inputs
            .uploads()
            .createContext(inputs.imports(), context.getNodeIdOfRank(), context.getReadableNodes());
    LoadRequest files = spec.files();
    if (files != null) {
      List<String> chunkIds =
          files.files().stream()
              .flatMap(file -> Stream.ofNullable(file.chunks()).flatMap(List::stream))
              .map(UploadedChunk::chunkId)
              .toList();
      inputs
          .whenJobEnds()
          .accept(
              context.getJob().jobId(), () -> inputs.uploads().getStore().deleteChunks(chunkIds));
    }
  }

  @Override
  public Outcome runWorker(Worker worker) {
    try (SpillStore store = nodeContext.uploadStore().openSpillStore()) {
      Outcome outcome = loadSnapshot(worker, LoadMemory.collectBudgets(worker, store));
      if (store.getSpilledBytes() > 0) {
        LOG.info(
            "worker {} spilled {} bytes of the load to disk",
            worker.getExchange().getRank(),
            store.getSpilledBytes());
      }
      return outcome;
    }
  }

  private Outcome loadSnapshot(Worker worker, LoadMemory memory) {
    LoadRequest files = spec.files();
    // Taken first: a file that is corrected during the load must not match the snapshot later.
    LoadFingerprint fingerprint =
        files == null
            ? null
            : InputScanner.computeFingerprint(worker.getExchange(), files, nodeContext);
    if (files != null && files.base() != null) {
      return deriveSnapshot(worker, memory, files, fingerprint);
    }
    LoadedEdges edges =
        files != null
            ? InputReader.readEdges(worker, files, nodeContext, memory)
            : InputGenerator.generateEdges(
                worker, Objects.requireNonNull(spec.generator()), memory);
    NameDictionary names = edges.names();
    SnapshotLayout layout =
        new SnapshotBuilder(
                worker,
                memory,
                edges.chunks(),
                edges.declaredVertices(),
                edges.directed(),
                edges.weightFormat(),
                names == null ? _ -> {} : names::addCell)
            .partitionAndWrite(
                Remedy.collectEnabled(worker.getExchange()).contains(Remedy.HUB_DELEGATION)
                    ? PartitionOptions.DEFAULT
                    : new PartitionOptions(PartitionOptions.NO_HUBS, PartitionOptions.AUTOMATIC),
                _ -> {});
    TextIds textIds =
        names == null
            ? null
            : names.writeNames(worker, layout.countCells() + layout.directoryShardCount());
    return new Outcome(
        new LoadDetail(layout, textIds, edges.notes(), fingerprint, edges.columnNames(), null),
        WorkCounters.collectTraffic(worker.getExchange()),
        true);
  }

  private Outcome deriveSnapshot(
      Worker worker,
      LoadMemory memory,
      LoadRequest request,
      @Nullable LoadFingerprint fingerprint) {
    LoadDetail detail = LoadDetail.decode(context.getSnapshot());
    AssignedSnapshot assigned = context.assignSnapshot();
    ArtifactRecord artifact = context.listInputs().getFirst();
    BaseSnapshot base =
        new BaseSnapshot(
            detail.layout(),
            detail.textIds(),
            Objects.requireNonNullElse(detail.columnNames(), Map.of()),
            detail.derivation() == null ? -1 : detail.derivation().maxEdgeId(),
            assigned.parts(),
            artifact.partCount(),
            assigned.rankOfCell());
    boolean normalizesIds = detail.normalizesIds() || Boolean.TRUE.equals(request.normalizeIds());
    SnapshotDeriver.Result result =
        SnapshotDeriver.deriveSnapshot(
            worker, memory, base, request.withField("normalize_ids", normalizesIds), nodeContext);
    if (worker.getExchange().getRank() == 0) {
      result.sharedParts().stream().forEach(part -> context.sharePart(artifact, part));
    }
    return new Outcome(
        new LoadDetail(
            result.layout(),
            detail.textIds(),
            result.notes(),
            fingerprint,
            result.columnNames(),
            new LoadDetail.Derivation(
                context.getSnapshot().name(), result.maxEdgeId(), normalizesIds)),
        WorkCounters.collectTraffic(worker.getExchange()),
        true);
  }

  @Override
  public List<PartPlacement> listSharedParts() {
    return context.listSharedParts();
  }
}
