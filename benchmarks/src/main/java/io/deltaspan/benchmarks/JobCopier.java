package io.deltaspan.benchmarks;

import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.Polling;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.ControlNode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StageResult;
import io.deltaspan.jobs.JobTypes;
import io.deltaspan.jobs.mst.MstJob;
import io.deltaspan.jobs.sssp.SsspJob;
import io.deltaspan.jobs.verify.VerifyJob;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.storage.ArtifactWriter;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Fills a stopped cluster with copies of complete jobs, since depot runs take turns and 100,000
 * would take hours. It runs the nodes' control planes in this process, on their own directories. A
 * copy passes through the real admission, log, replication and move of its details; only its step
 * writes the original's parts and output again instead of computing them.
 */
final class JobCopier implements AutoCloseable {
  /** A job, and the parts of each of its steps. */
  private record Original(JobRecord job, List<List<byte[]>> partsOfStep) {}

  /** Enough to keep the scheduler's interactive slots occupied. */
  private static final int SUBMITTER_COUNT = 16;

  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final Deque<Runnable> shutdownActions = new ArrayDeque<>();
  private final Map<PackedJson, Original> originalOfSpec = new ConcurrentHashMap<>();
  private final List<ControlNode> nodes = new ArrayList<>();
  private final List<BlobClient> blobClients = new ArrayList<>();

  /** {@code memoryBytes} is the budget that each node registers, which sets the catalog's limit. */
  JobCopier(LocalCluster cluster, long memoryBytes, int faultTolerance) {
    ClusterCredentials credentials = ClusterCredentials.read(cluster.getCredentialsFile());
    List<String> addresses = cluster.getNodes().stream().map(LocalNode::getAddress).toList();
    TaskExecutor executor = new TaskExecutor(1, new MemoryPool(memoryBytes, "tasks"));
    shutdownActions.push(executor::close);
    for (LocalNode node : cluster.getNodes()) {
      NettyEndpoint endpoint =
          NettyEndpoint.start(node.getAddress(), node.getAddress(), credentials, false, 2, 4);
      shutdownActions.push(endpoint::close);
      BlobStore store = new BlobStore(node.getDataDirectory().resolve("blobs"));
      BlobClient blobs = new BlobClient(endpoint, store);
      ControlNode.Settings settings =
          new ControlNode.Settings(
              node.getDataDirectory(),
              node.getMachine(),
              null,
              node.getHttpAddress(),
              null,
              addresses,
              1,
              Runtime.getRuntime().availableProcessors(),
              memoryBytes,
              faultTolerance);
      nodes.add(
          ControlNode.start(
              settings,
              endpoint,
              store,
              blobs,
              new CopyingDriver(node.getAddress(), blobs),
              executor,
              _ -> {}));
      shutdownActions.push(nodes.getLast()::close);
      blobClients.add(blobs);
    }
  }

  /** Adds {@code copyCount} complete jobs, and returns once their details are in blobs. */
  void copyJobs(List<String> jobIds, int copyCount) {
    ControlPlane control = nodes.getFirst().getControlPlane();
    waitUntil(
        "all nodes are up",
        () ->
            control.getClusterView().nodes().stream()
                .allMatch(node -> node.state() == NodeRecord.State.UP));
    List<JobRequest> requests = jobIds.stream().map(jobId -> readOriginal(control, jobId)).toList();
    AtomicInteger nextIndex = new AtomicInteger();
    try (ExecutorService threads = Executors.newFixedThreadPool(SUBMITTER_COUNT)) {
      IntStream.range(0, SUBMITTER_COUNT)
          .mapToObj(
              submitter ->
                  threads.submit(
                      () -> {
                        for (int index = nextIndex.getAndIncrement();
                            index < copyCount;
                            index = nextIndex.getAndIncrement()) {
                          runCopy(
                              control,
                              requests.get(index % requests.size()),
                              "analyst-" + submitter,
                              index);
                        }
                      }))
          .toList()
          .forEach(Futures::awaitResult);
    }
    waitUntil("all details are in blobs", () -> control.getTotals().unmovedJobCount() == 0);
  }

  @Override
  public void close() {
    shutdownActions.forEach(Runnable::run);
  }

  private JobRequest readOriginal(ControlPlane control, String jobId) {
    JobRecord job = control.getJob(jobId);
    List<StorageNode> replicaNodes =
        control.getClusterView().nodes().stream().map(NodeRecord::node).toList();
    List<List<byte[]>> partsOfStep =
        control.getArtifacts(job.steps().stream().map(CommittedStage::artifactId).toList()).stream()
            .map(
                artifact ->
                    IntStream.range(0, artifact.partCount())
                        .mapToObj(
                            part ->
                                blobClients
                                    .getFirst()
                                    .readRange(
                                        new BlobId(artifact.artifactId(), part),
                                        0,
                                        Integer.MAX_VALUE,
                                        replicaNodes))
                        .toList())
            .toList();
    originalOfSpec.put(job.request().spec(), new Original(job, partsOfStep));
    return job.request();
  }

  private static void runCopy(ControlPlane control, JobRequest original, String user, int index) {
    JobRequest request =
        new JobRequest(
            original.kind(),
            user,
            "copy-" + index,
            original.requestDigest(),
            original.snapshotName(),
            original.snapshotArtifactId(),
            null,
            null,
            original.usesIndex(),
            true,
            original.memoryBytes(),
            original.diskBytes(),
            original.spec());
    JobRecord job = control.awaitJob(control.submitJob(request).jobId(), TIMEOUT);
    if (job.state() != JobState.COMPLETE) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL, job.jobId() + " is " + job.state() + ": " + job.failure());
    }
    if (index % 5000 == 4999) {
      System.err.println("copied " + (index + 1) + " jobs");
    }
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    if (!Polling.waitUntil(TIMEOUT, condition)) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, "timeout waiting until " + description);
    }
  }

  /** The first participant writes all parts of the step. */
  private final class CopyingDriver implements StageDriver {
    private final String address;
    private final BlobClient blobs;

    CopyingDriver(String address, BlobClient blobs) {
      this.address = address;
      this.blobs = blobs;
    }

    @Override
    public RunningStage startStage(StageAssignment assignment) {
      Original original =
          Objects.requireNonNull(originalOfSpec.get(assignment.job().request().spec()));
      int stepIndex = assignment.job().steps().size();
      StorageNode first = assignment.participants().getFirst().node();
      ArtifactWriter writer =
          new ArtifactWriter(
              blobs,
              assignment.artifactId(),
              part -> assignment.selectReplicaNodes(part, first.id()),
              assignment.participants().stream().map(NodeRecord::node).toList(),
              1 << 24);
      CompletableFuture<StageResult> result =
          CompletableFuture.supplyAsync(
              () -> {
                if (!first.address().equals(address)) {
                  return new StageResult(List.of(), PackedJson.EMPTY_OBJECT, false);
                }
                List<byte[]> parts = original.partsOfStep().get(stepIndex);
                IntStream.range(0, parts.size())
                    .forEach(part -> writer.writePart(part, parts.get(part)));
                return new StageResult(
                    writer.awaitDurable(),
                    original.job().steps().get(stepIndex).output(),
                    stepIndex == original.partsOfStep().size() - 1);
              },
              Thread::startVirtualThread);
      return new RunningStage() {
        @Override
        public CompletableFuture<StageResult> getResult() {
          return result;
        }

        @Override
        public JobRecord.Progress getProgress() {
          return new JobRecord.Progress("copying", 0);
        }

        @Override
        public void abort() {
          writer.abort(new DeltaspanException(ErrorCode.UNAVAILABLE, "the step was aborted"));
        }
      };
    }

    @Override
    public byte[] summarizeJob(JobRecord job) {
      JobTypes types = new JobTypes(List.of(new SsspJob(), new MstJob(), new VerifyJob()));
      return types.getType(job.request()).sumTotals(job).encode();
    }
  }
}
