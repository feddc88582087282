package io.deltaspan.jobs;

import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.control.protocol.UploadProtocol;
import io.deltaspan.jobs.index.CellContractionProgram;
import io.deltaspan.jobs.index.IndexProgram;
import io.deltaspan.jobs.index.WarmUpMarkers;
import io.deltaspan.jobs.load.LoadInputs;
import io.deltaspan.jobs.load.LoadProgram;
import io.deltaspan.jobs.load.LoadSpec;
import io.deltaspan.jobs.load.ResumableLoad;
import io.deltaspan.jobs.load.UploadService;
import io.deltaspan.jobs.mst.MstProgram;
import io.deltaspan.jobs.sssp.IndexedBatchProgram;
import io.deltaspan.jobs.sssp.SsspProgram;
import io.deltaspan.jobs.stage.CopyVerifier;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageExecution;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.jobs.stage.StageSequence;
import io.deltaspan.jobs.verify.VerifyProgram;
import io.deltaspan.jobs.verify.VerifySpec;
import io.deltaspan.query.artifact.PartCache;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.PriorityGate;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.storage.ArtifactWriter;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.exchange.ExchangeService;
import io.deltaspan.transport.exchange.GroupMember;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;

/** Starts the steps that the scheduler assigns to this node. */
public final class NodeStageDriver implements StageDriver {
  /** How long a stage waits for other jobs' tasks to leave its share of the memory. */
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(2);

  /** After an exhausted heap, a smaller budget gives smaller passes, batches and groups. */
  private static final int MAX_BUDGET_HALVING_COUNT = 3;

  private final long memoryBytes;
  private final TaskExecutor executor;
  private final NettyEndpoint endpoint;
  private final String address;
  private final Map<String, String> incarnationsByAddress = new ConcurrentHashMap<>();
  private final ExchangeService exchanges;
  private final BlobClient blobs;
  private final PartCache cache;
  private final CopyVerifier verifier;
  private final LoadInputs loadInputs;
  private final ObjLongConsumer<Exchange.Counters> workerListener;
  private final WarmUpMarkers warmUps;
  private final ExecutorService threads =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          2,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("worker-", 0).daemon().factory());

  public NodeStageDriver(
      long memoryBytes,
      Path dataDirectory,
      NettyEndpoint endpoint,
      BlobClient blobs,
      ObjLongConsumer<Exchange.Counters> workerListener,
      PartCache cache,
      LoadInputs loadInputs,
      TaskExecutor executor) {
    this.executor = executor;
    this.memoryBytes = memoryBytes;
    this.endpoint = endpoint;
    this.address = endpoint.getAddress();
    this.exchanges = new ExchangeService(endpoint);
    this.blobs = blobs;
    this.workerListener = workerListener;
    this.cache = cache;
    verifier = new CopyVerifier(endpoint, blobs);
    this.loadInputs = loadInputs;
    warmUps = new WarmUpMarkers(dataDirectory);
    warmUps.resumeWarmUps();
  }

  @Override
  public boolean mayPlanTasks(JobRecord job) {
    return switch (job.request().kind()) {
      case SSSP -> job.request().usesIndex();
      case INDEX -> IndexProgram.hasCellsToContract(job);
      case LOAD, MST, VERIFY -> false;
    };
  }

  @Override
  public StagePlan planStage(StageAssignment draft) {
    return switch (draft.job().request().kind()) {
      case SSSP -> IndexedBatchProgram.planStage(new StageContext(draft, blobs, cache, verifier));
      case INDEX -> IndexProgram.planStage(draft);
      case LOAD -> ResumableLoad.planStage(draft);
      case MST, VERIFY -> draft.plan();
    };
  }

  @Override
  public boolean canHalveStage(JobRecord job, int halvingCount) {
    return switch (job.request().kind()) {
      case SSSP -> SsspProgram.canShrinkBatch(job, halvingCount);
      case INDEX, MST, VERIFY -> halvingCount < MAX_BUDGET_HALVING_COUNT;
      case LOAD -> false;
    };
  }

  /** A search halves its waves instead, since it refuses a budget below its fixed needs. */
  private static int countBudgetHalvings(StageAssignment assignment) {
    return switch (assignment.job().request().kind()) {
      case INDEX, MST, VERIFY -> assignment.plan().decodeHalvingCount();
      case SSSP, LOAD -> 0;
    };
  }

  @Override
  public TaskProgram openTasks(StageAssignment assignment) {
    retireStaleConnections(assignment.participants());
    StageContext context = new StageContext(assignment, blobs, cache, verifier);
    return assignment.job().request().kind() == JobKind.INDEX
        ? new CellContractionProgram(context)
        : new IndexedBatchProgram(context, assignment.plan());
  }

  @Override
  public RunningStage startStage(StageAssignment assignment) {
    NodeRecord self = assignment.getParticipant(address);
    retireStaleConnections(assignment.participants());
    StageContext context = new StageContext(assignment, blobs, cache, verifier);
    List<GroupMember> members =
        assignment.participants().stream()
            .map(record -> new GroupMember(record.node().address(), record.threadCount()))
            .toList();
    StageSequence stages = new StageSequence(stage -> createWriter(stage, self.node().id()));
    stages.openStage(assignment);
    double memoryShare = assignment.plan().memoryShare();
    long budgetBytes = (long) (memoryShare * memoryBytes);
    Priority priority = assignment.job().request().priority();
    PriorityGate gate = executor.getPriorityGate();
    StageExecution execution =
        new StageExecution(
            exchanges.openGroup(
                assignment.artifactId(),
                members,
                assignment.participants().stream()
                    .mapToLong(
                        record ->
                            (long) (memoryShare * record.memoryBytes()) / record.threadCount())
                    .min()
                    .orElseThrow()),
            stages,
            workerListener,
            assignment.job().steps().size(),
            self.threadCount(),
            abortCheck -> gate.yieldToHigherPriority(priority, abortCheck));
    threads.execute(
        () -> {
          Runnable endPriority = gate.registerStage(priority);
          execution.addFailureListener(endPriority);
          try (MemoryPool.StageReservation share =
              executor.getMemory().reserveForStage(budgetBytes, MEMORY_TIMEOUT)) {
            execution.setBudget(
                share.usableBytes() >> countBudgetHalvings(assignment),
                share.usableBytes() < budgetBytes);
            execution.runProgram(() -> createProgram(context), threads);
          } finally {
            endPriority.run();
          }
        });
    return execution;
  }

  private ArtifactWriter createWriter(StageAssignment assignment, int selfId) {
    return new ArtifactWriter(
        blobs,
        assignment.artifactId(),
        part -> assignment.selectHolders(part, selfId),
        assignment.participants().stream().map(NodeRecord::node).toList(),
        ArtifactWriter.computeWindowBytes(memoryBytes));
  }

  @Override
  public byte[] summarizeJob(JobRecord job) {
    return JobTotals.sumSteps(job).encode();
  }

  /** The first batch of sources tells the size of the others. */
  @Override
  public double estimateOwnShare(StageAssignment draft, StagePlan plan) {
    return draft.job().request().kind() == JobKind.SSSP
        ? new IndexedBatchProgram(new StageContext(draft, blobs, cache, verifier), plan)
            .estimateOwnShare()
        : plan.memoryShare();
  }

  @Override
  public long estimateRemainingBytes(JobRecord job) {
    JobTotals totals = job.steps().isEmpty() ? null : JobTotals.sumSteps(job);
    return totals == null || totals.storedSourceCount() == 0
        ? job.request().diskBytes()
        : totals.resultBytes()
            * (totals.sourceCount() - totals.storedSourceCount())
            / totals.storedSourceCount();
  }

  @Override
  public List<UploadProtocol.Chunk> listUploads(JobRequest request) {
    return request.kind() != JobKind.LOAD
        ? List.of()
        : request.spec().unpackStrictly(LoadSpec.class).listUploads().stream()
            .map(UploadService::identifyChunk)
            .toList();
  }

  @Override
  public long countInputJobBytes(JobRequest request) {
    return request.kind() != JobKind.VERIFY
        ? 0
        : Objects.requireNonNullElse(request.spec().unpack(VerifySpec.class).inputJobBytes(), 0L);
  }

  /** A reset on a connection to a restarted node's predecessor would count against the node. */
  private void retireStaleConnections(List<NodeRecord> participants) {
    for (NodeRecord record : participants) {
      String peerAddress = record.node().address();
      String previous = incarnationsByAddress.put(peerAddress, record.node().incarnation());
      if (previous != null && !previous.equals(record.node().incarnation())) {
        endpoint.retireConnections(peerAddress);
      }
    }
  }

  private StageProgram createProgram(StageContext context) {
    return switch (context.getJob().request().kind()) {
      case LOAD -> new LoadProgram(context, loadInputs);
      case SSSP -> new SsspProgram(context);
      case MST -> new MstProgram(context);
      case VERIFY -> new VerifyProgram(context);
      case INDEX -> new IndexProgram(context, warmUps);
    };
  }
}
