package io.deltaspan.jobs;

import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.control.model.Upload;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageExecution;
import io.deltaspan.jobs.stage.StageSequence;
import io.deltaspan.query.artifact.PartCache;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.PriorityGate;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.storage.ArtifactWriter;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.exchange.ExchangeGroup;
import io.deltaspan.transport.exchange.ExchangeService;
import io.deltaspan.transport.exchange.GroupMember;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** Passes the control plane's calls to each job's type, and starts its stages on this node. */
public final class NodeStageDriver implements StageDriver {
  /** How long a stage waits for other jobs' tasks to leave its share of the memory. */
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(2);

  /** From this attempt on, a job takes its memory from downloads, which their clients resume. */
  private static final int RECLAIMING_ATTEMPT = 10;

  private static final Duration RECLAIM_TIMEOUT = Duration.ofSeconds(10);

  private final long memoryBytes;
  private final TaskExecutor executor;
  private final NettyEndpoint endpoint;
  private final String address;
  private final Map<String, String> incarnationsByAddress = new ConcurrentHashMap<>();
  private final ExchangeService exchanges;
  private final BlobClient blobs;
  private final PartCache cache;
  private final JobTypes types;
  private final ObjLongConsumer<Exchange.Counters> workerListener;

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
      NettyEndpoint endpoint,
      BlobClient blobs,
      ObjLongConsumer<Exchange.Counters> workerListener,
      PartCache cache,
      JobTypes types,
      TaskExecutor executor) {
    this.executor = executor;
    this.memoryBytes = memoryBytes;
    this.endpoint = endpoint;
    this.address = endpoint.getAddress();
    this.exchanges = new ExchangeService(endpoint);
    this.blobs = blobs;
    this.workerListener = workerListener;
    this.cache = cache;
    this.types = types;
  }

  @Override
  public boolean mayPlanTasks(JobRecord job) {
    return types.getType(job.request()).mayPlanTasks(job);
  }

  @Override
  public Predicate<JobStatus> createBaseFilter(JobRecord job) {
    return types.getType(job.request()).createBaseFilter(job);
  }

  @Override
  public boolean acceptsBase(JobRecord job, JobRecord base) {
    return types.getType(job.request()).acceptsBase(job, base);
  }

  @Override
  public StagePlan planStage(StageAssignment draft) {
    return types.getType(draft.job().request()).planStage(createContext(draft));
  }

  @Override
  public double estimateOwnShare(StageAssignment draft, StagePlan plan) {
    return types.getType(draft.job().request()).estimateOwnShare(createContext(draft), plan);
  }

  @Override
  public boolean canHalveStage(JobRecord job, int halvingCount) {
    return types.getType(job.request()).canHalveStage(job, halvingCount);
  }

  @Override
  public long estimateRemainingBytes(JobRecord job) {
    return types.getType(job.request()).estimateRemainingBytes(job);
  }

  @Override
  public List<Upload> listUploads(JobRequest request) {
    return types.getType(request).listUploads(request);
  }

  @Override
  public long countInputJobBytes(JobRequest request) {
    return types.getType(request).countInputJobBytes(request);
  }

  @Override
  public byte[] summarizeJob(JobRecord job) {
    return types.getType(job.request()).sumTotals(job).encode();
  }

  @Override
  public TaskProgram openTasks(StageAssignment assignment) {
    retireStaleConnections(assignment.participants());
    return types.getType(assignment.job().request()).createTaskProgram(createContext(assignment));
  }

  @Override
  public RunningStage startStage(StageAssignment assignment) {
    NodeRecord self = assignment.getParticipant(address);
    retireStaleConnections(assignment.participants());
    JobType<?> type = types.getType(assignment.job().request());
    StageContext context = createContext(assignment);
    List<GroupMember> members =
        assignment.participants().stream()
            .map(
                record ->
                    new GroupMember(record.node().address(), record.threadCount(), record.isSlow()))
            .toList();
    StageSequence stages = new StageSequence(stage -> createWriter(stage, self.node().id()));
    stages.openStage(assignment);
    double memoryShare = assignment.plan().memoryShare();
    long budgetBytes = (long) (memoryShare * memoryBytes);
    Priority priority = assignment.job().request().priority();
    PriorityGate gate = executor.getPriorityGate();
    ExchangeGroup group =
        exchanges.openGroup(
            assignment.artifactId(),
            members,
            assignment.participants().stream()
                .mapToLong(
                    record -> (long) (memoryShare * record.memoryBytes()) / record.threadCount())
                .min()
                .orElseThrow());
    StageExecution execution =
        new StageExecution(
            group,
            stages,
            workerListener,
            assignment.job().steps().size(),
            self.threadCount(),
            assignment.participants().stream()
                .flatMap(
                    record ->
                        Collections.nCopies(record.threadCount(), record.node().machine()).stream())
                .toList(),
            abortCheck -> gate.yieldToHigherPriority(priority, abortCheck));
    Duration reclaimTimeout =
        assignment.job().attemptCount() >= RECLAIMING_ATTEMPT ? RECLAIM_TIMEOUT : Duration.ZERO;
    threads.execute(
        () -> {
          Runnable endPriority = gate.registerStage(priority);
          execution.addFailureListener(endPriority);
          try (MemoryPool.StageReservation share =
              executor.getMemory().reserveForStage(budgetBytes, MEMORY_TIMEOUT, reclaimTimeout)) {
            execution.setBudget(
                share.usableBytes() >> type.countBudgetHalvings(assignment.plan()),
                share.usableBytes() < budgetBytes);
            execution.runProgram(() -> type.createProgram(context), threads);
          } finally {
            endPriority.run();
          }
        });
    return execution;
  }

  private StageContext createContext(StageAssignment assignment) {
    return new StageContext(assignment, blobs, cache, executor.getIdleExecutor());
  }

  private ArtifactWriter createWriter(StageAssignment assignment, int selfId) {
    return new ArtifactWriter(
        blobs,
        assignment.artifactId(),
        part -> assignment.selectReplicaNodes(part, selfId),
        assignment.writableNodes(),
        ArtifactWriter.computeWindowBytes(memoryBytes));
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
}
