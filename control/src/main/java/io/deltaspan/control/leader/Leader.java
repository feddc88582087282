package io.deltaspan.control.leader;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.ClusterSettings;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.health.HealthMonitor;
import io.deltaspan.control.membership.ForkMonitor;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.membership.VoterManager;
import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.Upload;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.repair.ArtifactPublisher;
import io.deltaspan.control.repair.AuditCopies;
import io.deltaspan.control.repair.CopyConfirmer;
import io.deltaspan.control.repair.DetailMover;
import io.deltaspan.control.repair.InventoryCollector;
import io.deltaspan.control.repair.Reconciler;
import io.deltaspan.control.repair.SharedCopies;
import io.deltaspan.control.repair.UploadLeases;
import io.deltaspan.control.repair.UploadPublisher;
import io.deltaspan.control.scheduler.Admission;
import io.deltaspan.control.scheduler.DiskBudget;
import io.deltaspan.control.scheduler.Scheduler;
import io.deltaspan.control.scheduler.StageAttempt;
import io.deltaspan.control.scheduler.StagePlanner;
import io.deltaspan.control.term.AttemptFences;
import io.deltaspan.control.term.LeaderContext;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One term of leadership: its background components, and the answers that depend on them. */
final class Leader implements AutoCloseable {
  /** How long a new leader, or a status request, waits for nodes that have not reported yet. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  /** With {@link #REPORT_TIMEOUT}, the silence after which a status shows a node as down. */
  private static final Duration MAX_ANSWER_AGE = Duration.ofSeconds(3);

  private static final Duration REPORT_INTERVAL = Duration.ofMillis(125);

  private final LeaderContext context;
  private final Catalog catalog;
  private final ForkMonitor forks;
  private final Membership membership;
  private final HealthMonitor health;
  private final List<NodeFault> inheritedFaults;
  private final InventoryCollector inventories;
  private final Reconciler reconciler;
  private final AuditCopies auditCopies;
  private final UploadLeases leases;
  private final StageDriver driver;
  private final SpecBudget specs;
  private final DiskBudget disk;
  private final StagePlanner planner;
  private final Scheduler scheduler;
  private final JobReader jobReader;
  private final DetailMover detailMover;
  private final BackupCatalog backups;
  private volatile boolean ready;

  Leader(LeaderContext context, LeaderService.NodeServices node) {
    this.context = context;
    catalog = context.catalog();
    AttemptFences fences = new AttemptFences(context.term(), catalog.listUnfinishedJobs());
    inheritedFaults = node.health().getFaults();
    forks = new ForkMonitor(context);
    membership = new Membership(context, fences, forks);
    health = new HealthMonitor(context, membership, fences);
    inventories = new InventoryCollector(context, membership);
    reconciler = new Reconciler(context, membership, inventories, fences);
    auditCopies = new AuditCopies(context, membership);
    SharedCopies sharedCopies =
        new SharedCopies(context, node.blobs(), membership, inventories, reconciler);
    CopyConfirmer confirmer = new CopyConfirmer(context, membership, inventories, sharedCopies);
    ArtifactPublisher publisher =
        new ArtifactPublisher(context, node.blobs(), inventories, reconciler, confirmer);
    leases = new UploadLeases(context);
    driver = node.driver();
    specs = new SpecBudget(context, membership, node.driver());
    disk =
        new DiskBudget(
            catalog,
            () -> membership.getMembers().values(),
            inventories::getForeignBytes,
            node.driver());
    planner = new StagePlanner(catalog, membership, inventories);
    backups = new BackupCatalog(context, membership, confirmer);
    scheduler =
        new Scheduler(
            new StageAttempt.Services(
                context,
                membership,
                reconciler,
                publisher,
                fences,
                health,
                planner,
                disk,
                node.control(),
                node.driver()));
    jobReader = new JobReader(catalog, membership, scheduler, node.driver());
    detailMover = new DetailMover(context, membership, inventories, publisher, node.driver());
  }

  /** Does not block. */
  void start() {
    membership.start(inheritedFaults);
    forks.start();
    health.start();
    inventories.start();
    auditCopies.start();
    context
        .tasks()
        .startTask(
            "leader",
            () -> {
              awaitReports();
              ready = true;
              context.changes().notifyChange();
              new VoterManager(context, membership).start();
              leases.start();
              reconciler.start(
                  nodeId ->
                      scheduler.isParticipant(nodeId)
                          || auditCopies.countPendingNodes(Duration.ZERO) > 0);
              if (awaitResumption()) {
                scheduler.start();
                detailMover.start();
                new IndexRetrier(
                        context,
                        request ->
                            submitJob(
                                new LeaderProtocol.TimedRequest(
                                    request, ControlPlane.NO_DEADLINE, null)))
                    .start();
              }
            });
  }

  LeaderContext getContext() {
    return context;
  }

  BackupCatalog getBackupCatalog() {
    return backups;
  }

  ForkMonitor getForks() {
    return forks;
  }

  JobReader getJobReader() {
    return jobReader;
  }

  /** The repetition of a committed submission needs no memory. */
  boolean reserveSpec(LeaderProtocol.SpecReservation spec) {
    awaitReady();
    context.confirmLeadership();
    LeaderProtocol.KeyQuery key = spec.key();
    if (readCatalog(
            () -> catalog.findSubmission(key.user(), key.idempotencyKey(), key.requestDigest()))
        .isEmpty()) {
      specs.reserveBytes(spec);
    }
    return true;
  }

  LeaderProtocol.Submission submitJob(LeaderProtocol.TimedRequest timed) {
    try {
      return admitJob(timed);
    } finally {
      specs.releaseBytes(timed.request());
      disk.releaseBytes(timed.request());
    }
  }

  private LeaderProtocol.Submission admitJob(LeaderProtocol.TimedRequest timed) {
    JobRequest request = timed.request();
    awaitReady();
    LeaderProtocol.Submission answer = answerWithoutCommit(request);
    if (answer != null) {
      // An earlier try of this submission may be committed, so the answer needs a fresh catalog.
      context.confirmLeadership();
      answer = answerWithoutCommit(request);
    }
    if (answer != null) {
      return answer;
    }
    long clientTimeMillis =
        Objects.requireNonNullElseGet(timed.clientTimeMillis(), membership::getLatestWallMillis);
    Function<List<Command.JobUpload>, JsonNode> commit =
        uploads ->
            context.commitCommand(
                new Command.SubmitJob(
                    request, clientTimeMillis, uploads.isEmpty() ? null : uploads),
                timed.deadlineMillis());
    List<Upload> uploads = driver.listUploads(request);
    try {
      JsonNode job =
          uploads.isEmpty()
              ? commit.apply(List.of())
              : new UploadPublisher(context, membership, inventories)
                  .publishUploads(uploads, commit);
      return new LeaderProtocol.Submission(Json.fromTree(job, JobStatus.class), null);
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.INPUT_LOST) {
        throw failure;
      }
      // The job of an earlier try may have ended meanwhile, and released its uploads.
      context.confirmLeadership();
      return Objects.requireNonNullElseGet(
          answerWithoutCommit(request),
          () -> new LeaderProtocol.Submission(null, JobRecord.Failure.fromThrowable(failure)));
    }
  }

  Upload.Grant openUpload(int nodeId) {
    awaitReady();
    Collection<Member> members = membership.getMembers().values();
    List<Integer> excludedIds = planner.listExcludedIds(members);
    return leases.openUpload(
        nodeId,
        members.stream()
            .filter(member -> member.isUp() && !excludedIds.contains(member.getId()))
            .toList());
  }

  boolean admitUpload(LeaderProtocol.UploadSize size) {
    awaitReady();
    leases.admitUpload(size.artifactId(), size.sizeBytes(), disk::getUploadStatus);
    return true;
  }

  boolean releaseUpload(long artifactId) {
    leases.releaseUpload(artifactId);
    return true;
  }

  JsonNode commitCommand(Command command, long deadlineMillis) {
    if (command instanceof Command.RunOnce(_, Command.StartDrains drain)) {
      awaitReady();
      Admission.checkDrain(
          drain.nodeIds(), catalog.getSettings(), membership.getMembers().values());
      disk.checkDrain(drain.nodeIds());
    }
    if (command instanceof Command.RunOnce(_, Command.Resume resume)) {
      return forks.resumeCluster(resume, () -> context.commitCommand(command, deadlineMillis));
    }
    return context.commitCommand(command, deadlineMillis);
  }

  LeaderProtocol.JobReply awaitJob(LeaderProtocol.JobQuery query) {
    context.confirmLeadership();
    context
        .changes()
        .waitUntil(
            () ->
                context.tasks().isClosed()
                    || catalog.getEntry(query.jobId()).status().state().isTerminal(),
            Duration.ofMillis(query.waitMillis()));
    return readCatalog(() -> jobReader.readJob(query.jobId(), query.withDetails()));
  }

  List<NodeRecord> listNodes() {
    awaitReady();
    return membership.getNodeRecords();
  }

  ClusterView getClusterView(boolean confirmsNodes) {
    awaitReady();
    context.confirmLeadership();
    inventories.awaitValid(REPORT_TIMEOUT);
    int pendingAuditCount =
        auditCopies.countPendingNodes(confirmsNodes ? REPORT_TIMEOUT : Duration.ZERO);
    Map<Integer, Member> members =
        confirmsNodes
            ? membership.confirmMembers(MAX_ANSWER_AGE, REPORT_TIMEOUT)
            : membership.getMembers();
    ClusterSettings settings = catalog.getSettings();
    List<String> voterAddresses = VoterManager.listReportedVoters(context, members.values());
    return readCatalog(
        () ->
            new ClusterView(
                members.values().stream().map(Member::toRecord).toList(),
                planner.listExcludedIds(members.values()),
                members.values().stream()
                    .filter(member -> member.entry().lifecycle() == NodeEntry.Lifecycle.DRAINING)
                    .map(Member::getId)
                    .toList(),
                StagePlanner.mapFaults(members.values()),
                voterAddresses,
                context.endpoint().getAddress(),
                settings.countReplicas(),
                reconciler.countParts(members),
                pendingAuditCount,
                disk.getStatus(),
                Optional.ofNullable(forks.findRequestRefusal())
                    .or(() -> Admission.findWriteRefusal(settings, members.values()))
                    .orElse(null),
                settings.lostCommitNotice(),
                settings.findSuspensionId(),
                forks.describeForks()));
  }

  /** Discards the read if the term ended during it, since the log may then reset the catalog. */
  <T> T readCatalog(Supplier<T> read) {
    try {
      return read.get();
    } finally {
      context.checkLeading();
    }
  }

  @Override
  public void close() {
    context.tasks().close();
    context.changes().notifyChange();
  }

  /** Returns the repeated job or the refusal, or null if {@code request} is to be committed. */
  private LeaderProtocol.@Nullable Submission answerWithoutCommit(JobRequest request) {
    return readCatalog(
            () -> {
              try {
                Optional<JobStatus> earlier = catalog.checkSubmission(request);
                if (earlier.isEmpty()) {
                  Admission.checkCapacity(
                      request, catalog.getSettings(), membership.getMembers().values());
                  disk.reserveBytes(request);
                  Admission.checkCatalogSize(
                      catalog.estimateSize(), membership.getMembers().values());
                  specs.reserveBytes(request);
                }
                return earlier.map(job -> new LeaderProtocol.Submission(job, null));
              } catch (DeltaspanException refusal) {
                return Optional.of(
                    new LeaderProtocol.Submission(null, JobRecord.Failure.fromThrowable(refusal)));
              }
            })
        .orElse(null);
  }

  /**
   * Returns false if the term ends first. A new attempt deletes the previous one's artifact, whose
   * commit a rebuild may have lost.
   */
  private boolean awaitResumption() {
    while (catalog.getSettings().suspended() && !context.tasks().isClosed()) {
      context.changes().awaitChange(context.changes().getVersion(), REPORT_TIMEOUT);
    }
    return !context.tasks().isClosed();
  }

  /** Waits until every node has answered or refused, or only very few stay silent. */
  private void awaitReports() {
    long deadlineNanos = System.nanoTime() + REPORT_TIMEOUT.toNanos();
    long liveCount = -1;
    while (!context.changes().waitUntil(membership::isDecided, REPORT_INTERVAL)
        && System.nanoTime() - deadlineNanos < 0) {
      List<Member> members = membership.listUndrained();
      int nodeCount = members.size();
      long previousCount = liveCount;
      liveCount = members.stream().filter(Member::live).count();
      if (liveCount == previousCount && liveCount >= nodeCount - Math.max(1, nodeCount / 50)) {
        return;
      }
    }
  }

  private void awaitReady() {
    context.changes().waitUntil(() -> ready, REPORT_TIMEOUT);
  }
}
