package io.deltaspan.jobs.load;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.SpillStore;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.ingest.derive.SnapshotDeriver;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.InputScanner;
import io.deltaspan.ingest.input.LoadFingerprint;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.tables.edges.ColumnRole;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads or generates edges and partitions them into a snapshot, or derives one. */
public final class LoadProgram implements StageProgram {
  private static final Logger LOG = LoggerFactory.getLogger(LoadProgram.class);

  private final StageContext context;
  private final LoadSpec spec;
  private final InputReader.NodeContext nodeContext;

  public LoadProgram(StageContext context, LoadInputs inputs) {
    this.context = context;
    spec = context.getJob().request().spec().unpackStrictly(LoadSpec.class);
    nodeContext =
        inputs
            .uploads()
            .createContext(inputs.imports(), context.getNodeIdOfRank(), context.getReadableNodes());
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
    spec.requireCurrentInputRules();
    LoadRequest files = spec.files();
    if (files != null && files.base() != null) {
      return deriveSnapshot(worker, memory, files);
    }
    LoadDetail detail = new ResumableLoad(context, spec, nodeContext).loadSnapshot(worker, memory);
    return new Outcome(detail, WorkCounters.collectTraffic(worker.getExchange()), true);
  }

  private Outcome deriveSnapshot(Worker worker, LoadMemory memory, LoadRequest request) {
    LoadFingerprint fingerprint =
        InputScanner.computeFingerprint(worker.getExchange(), request, nodeContext);
    LoadDetail detail = LoadDetail.decode(context.getSnapshot());
    AssignedSnapshot assigned = context.assignSnapshot();
    ArtifactRecord artifact = context.listInputs().getFirst();
    BaseSnapshot base =
        new BaseSnapshot(
            detail.layout(),
            detail.textIds(),
            Objects.requireNonNullElseGet(spec.baseSchema(), detail::recoverSchema),
            assigned.parts(),
            artifact.partCount(),
            assigned.rankOfCell());
    boolean normalizesIds = detail.normalizesIds() || Boolean.TRUE.equals(request.normalizeIds());
    SnapshotDeriver.Result result =
        SnapshotDeriver.deriveSnapshot(
            worker, memory, base, request.withField("normalize_ids", normalizesIds), nodeContext);
    Exchange exchange = worker.getExchange();
    result.sharedParts().stream()
        .filter(part -> part % exchange.getWorkerCount() == exchange.getRank())
        .forEach(part -> context.sharePart(worker, artifact, part));
    Map<ColumnRole, String> columnNames = new TreeMap<>(result.columnNames());
    columnNames.putAll(Objects.requireNonNullElse(detail.columnNames(), Map.of()));
    return new Outcome(
        new LoadDetail(
            result.layout(),
            detail.textIds(),
            result.notes(),
            fingerprint,
            columnNames,
            new LoadDetail.Derivation(
                context.getSnapshot().name(), result.maxEdgeId(), detail.normalizesIds()),
            result.schema()),
        WorkCounters.collectTraffic(worker.getExchange()),
        true);
  }

  @Override
  public List<PartPlacement> listSharedParts() {
    return context.listSharedParts();
  }
}
