package io.deltaspan.control.membership;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.consensus.CatalogVersion;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.LeaderProtocol.ForkReport;
import io.deltaspan.control.protocol.RegistrationRefusal;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.LeaderContext;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the nodes that refuse this leader. A forked node has another history of this cluster, and
 * suspends garbage collection. A foreign node belongs to another cluster, as after a rebuild.
 */
public final class ForkMonitor {
  private record Entry(ForkReport report, boolean isForeign, long reportedAtNanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(ForkMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_NAMED_NODE_COUNT = 16;

  /** Starts the catalog's notice, so that the refusal outlasts this leader. */
  private static final String OVERRULED_REASON = "this history of the cluster refuses requests";

  private final LeaderContext context;
  private final Map<String, Entry> entriesByAddress = new ConcurrentSkipListMap<>();
  private final Signal additions = new Signal();

  public ForkMonitor(LeaderContext context) {
    this.context = context;
  }

  public void start() {
    context.tasks().startLoop("forks", additions, CHECK_INTERVAL, this::checkForks);
  }

  /** Returns whether the node is forked or foreign. */
  public boolean recordReport(ForkReport report) {
    boolean isForeign = report.clusterId() != null && !report.clusterId().equals(getClusterId());
    if (!isForeign && !context.log().getLeaderVersion().conflictsWithAny(report.versions())) {
      return false;
    }
    Entry entry = new Entry(report, isForeign, context.getNanos());
    if (entriesByAddress.put(report.address(), entry) == null) {
      additions.notifyChange();
    }
    return true;
  }

  /** Fails with {@code CONFLICT} if the node is forked or foreign. */
  public void checkRegistration(LeaderProtocol.RegistrationRequest request) {
    Command.RegisterNode command = request.command();
    String address = command.registration().address();
    if (recordReport(new ForkReport(address, command.clusterId(), request.versions(), null))) {
      // A cluster and one that was rebuilt from it have the same disk ids, but are not copies.
      context.catalog().getSettings().checkClusterId(command);
      throw new RegistrationRefusal(
          RegistrationRefusal.Kind.FORK,
          "%s than its leader at %s; see docs/backup-and-recovery.md"
              .formatted(LeaderProtocol.FORK_REASON, context.endpoint().getAddress()));
    }
    entriesByAddress.remove(address);
  }

  boolean seesOtherCluster() {
    return !listReports(true).isEmpty();
  }

  /** Returns why this history must leave clients to another one, or null. */
  public @Nullable String findRequestRefusal() {
    String notice = context.catalog().getSettings().lostCommitNotice();
    return notice != null && notice.startsWith(OVERRULED_REASON) ? notice : null;
  }

  /** Returns the notice for a status, or null if no forked or foreign node runs. */
  public @Nullable String describeForks() {
    List<String> notices = new ArrayList<>();
    List<ForkReport> forked = listReports(false);
    if (!forked.isEmpty()) {
      notices.add(
          describeNodes(forked)
              + " have another history of this cluster, and stay out of this one");
    }
    listReports(true).stream()
        .collect(Collectors.groupingBy(report -> String.valueOf(report.clusterId())))
        .forEach(
            (clusterId, reports) ->
                notices.add(
                    "%s belong to cluster %s, not to this cluster %s"
                        .formatted(describeNodes(reports), clusterId, getClusterId())));
    return notices.isEmpty()
        ? null
        : String.join("; ", notices) + "; see docs/backup-and-recovery.md";
  }

  /** Runs {@code commit}, and then adopts the forked nodes if it has ended their suspension. */
  public synchronized <T> T resumeCluster(Command.Resume resume, Supplier<T> commit) {
    String suspensionId = context.catalog().getSettings().findSuspensionId();
    List<ForkReport> forked = listReports(false);
    if (forked.isEmpty() || suspensionId == null || !suspensionId.equals(resume.suspensionId())) {
      return commit.get();
    }
    if (!confirmOtherLeaders(forked).isEmpty()) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          ("the history of %s has a leader too. Stop all nodes of the history that is to be abandoned,"
                  + " and resume the other one; see docs/backup-and-recovery.md")
              .formatted(describeNodes(forked)));
    }
    T response = commit.get();
    forked.stream()
        .map(report -> adoptNode(report.address()))
        .toList()
        .forEach(CompletableFuture::join);
    return response;
  }

  /** A node that refuses is reported again, and suspends the collection anew. */
  private CompletableFuture<Boolean> adoptNode(String address) {
    return context
        .log()
        .adoptNode(address, getClusterId())
        .exceptionally(
            failure -> {
              LOG.warn(
                  "cannot adopt {}: {}", address, DeltaspanException.from(failure).getMessage());
              return false;
            })
        .whenComplete((_, _) -> entriesByAddress.remove(address));
  }

  private synchronized void checkForks() {
    long expiryNanos = context.getNanos() - context.timings().probeTimeout().toNanos();
    entriesByAddress.values().removeIf(entry -> entry.reportedAtNanos - expiryNanos < 0);
    List<ForkReport> forked = listReports(false);
    if (forked.isEmpty() || findRequestRefusal() != null) {
      return;
    }
    String notice =
        ("%s had seen a commit that the cluster lacks, as of %s; garbage collection is suspended"
                + " until 'deltaspan cluster resume'; see docs/backup-and-recovery.md")
            .formatted(describeNodes(forked), Instant.ofEpochMilli(context.getWallMillis()));
    if (context.catalog().getSettings().lostCommitNotice() == null) {
      commitNotice(notice);
    }
    if (confirmOtherLeaders(forked).stream()
        .anyMatch(context.log().getLeaderVersion()::isOverruledBy)) {
      commitNotice(OVERRULED_REASON + ", since the one that it left has a leader: " + notice);
    }
  }

  private void commitNotice(String notice) {
    context.commitCommand(new Command.RecordLostCommit(notice));
    LOG.error("{}", notice);
  }

  /** A leader that was paused sends probes until it notices that it has no quorum. */
  private List<CatalogVersion> confirmOtherLeaders(List<ForkReport> forked) {
    List<CompletableFuture<CatalogVersion>> calls =
        forked.stream()
            .map(ForkReport::leaderAddress)
            .filter(Objects::nonNull)
            .distinct()
            .map(
                address ->
                    context
                        .endpoint()
                        .call(
                            address,
                            LeaderProtocol.CONFIRM_VERSION,
                            true,
                            context.timings().probeTimeout()))
            .toList();
    return calls.stream()
        .filter(call -> call.handle((_, failure) -> failure == null).join())
        .map(CompletableFuture::join)
        .filter(context.log().getLeaderVersion()::conflictsWith)
        .toList();
  }

  private List<ForkReport> listReports(boolean isForeign) {
    return entriesByAddress.values().stream()
        .filter(entry -> entry.isForeign == isForeign)
        .map(Entry::report)
        .toList();
  }

  private String describeNodes(List<ForkReport> reports) {
    int omittedCount = reports.size() - MAX_NAMED_NODE_COUNT;
    return reports.stream()
        .limit(MAX_NAMED_NODE_COUNT)
        .map(report -> context.catalog().describeNode(report.address()))
        .collect(
            Collectors.joining(
                ", ", "the nodes ", omittedCount > 0 ? " and " + omittedCount + " more" : ""));
  }

  private String getClusterId() {
    return context.catalog().getSettings().clusterId();
  }
}
