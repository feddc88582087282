package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has every healthy node copy its audit events to their replica nodes: whenever those change, and
 * periodically. The events are in no artifact, so the reconciler does not see their copies.
 */
public final class AuditCopies {
  /**
   * Takes a packed array of the {@link StorageNode}s that may store events. Returns once each event
   * of the called node is on its replica nodes among them.
   */
  public static final RpcMethod<byte[], byte[]> REPAIR = RpcMethod.forBytes("audit.repair");

  /** A node that has returned may have missed events, so its return is a change too. */
  private record ReplicaNode(StorageNode node, long liveSinceNanos) {}

  /** The outcome of the latest call to a node. */
  private record Repair(long version, long liveSinceNanos, long endNanos, boolean succeeded) {}

  private static final Logger LOG = LoggerFactory.getLogger(AuditCopies.class);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Nodes often change together, so the calls wait this long per node for further changes. */
  private static final long SETTLING_NANOS_PER_NODE = 5_000_000;

  private final LeaderContext context;
  private final Membership membership;
  private final Map<Integer, Repair> repairs = new ConcurrentHashMap<>();
  private final Set<Integer> calledIds = ConcurrentHashMap.newKeySet();
  private final Signal outcomes = new Signal();
  private List<ReplicaNode> replicaNodes = List.of();
  private long version;
  private long changedAtNanos;

  public AuditCopies(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  public void start() {
    context
        .tasks()
        .startLoop("audit", outcomes, context.timings().probeInterval(), this::startCalls);
  }

  /** Returns the number of nodes whose events may lack a copy, after up to {@code timeout}. */
  public int countPendingNodes(Duration timeout) {
    outcomes.waitUntil(() -> countPendingNodes() == 0, timeout);
    return countPendingNodes();
  }

  private synchronized int countPendingNodes() {
    return (int) updateNodes().stream().filter(member -> !isRepaired(member)).count();
  }

  /** Returns the nodes that must send their events. A faulty node counts as lost. */
  private Collection<Member> updateNodes() {
    List<Member> healthy =
        membership.getMembers().values().stream()
            .filter(member -> member.live() && !member.isFaulty())
            .toList();
    List<ReplicaNode> latest =
        healthy.stream()
            .filter(member -> member.isUp() && member.getUsableBytes() > 0)
            .map(member -> new ReplicaNode(member.entry().toStorageNode(), member.liveSinceNanos()))
            .toList();
    if (!latest.equals(replicaNodes)) {
      replicaNodes = latest;
      version++;
      changedAtNanos = context.getNanos();
    }
    return healthy;
  }

  private boolean isRepaired(Member member) {
    Repair repair = repairs.get(member.getId());
    return repair != null && isCurrent(repair, member) && repair.succeeded();
  }

  private boolean isCurrent(Repair repair, Member member) {
    return repair.version() == version && repair.liveSinceNanos() == member.liveSinceNanos();
  }

  private boolean isDue(Member member) {
    Repair repair = repairs.get(member.getId());
    if (repair == null || !isCurrent(repair, member)) {
      return true;
    }
    Duration delay = repair.succeeded() ? context.baseTimings().inventoryInterval() : RETRY_DELAY;
    return context.getNanos() - repair.endNanos() >= delay.toNanos();
  }

  private synchronized void startCalls() {
    Collection<Member> healthy = updateNodes();
    List<Member> dueNodes =
        healthy.stream()
            .filter(member -> !calledIds.contains(member.getId()) && isDue(member))
            .toList();
    if (dueNodes.isEmpty()
        || context.getNanos() - changedAtNanos < healthy.size() * SETTLING_NANOS_PER_NODE) {
      return;
    }
    byte[] request =
        PackedJson.pack(replicaNodes.stream().map(ReplicaNode::node).toList()).getDeflated();
    long calledVersion = version;
    for (Member member : dueNodes) {
      context
          .tasks()
          .startExclusiveTask(
              calledIds, member.getId(), () -> callNode(member, request, calledVersion));
    }
  }

  private void callNode(Member member, byte[] request, long calledVersion) {
    boolean succeeded = false;
    try {
      var _ =
          Futures.awaitResult(
              context.endpoint().call(member.getAddress(), REPAIR, request, CALL_TIMEOUT));
      succeeded = true;
    } catch (DeltaspanException failure) {
      LOG.debug(
          "node {} has not copied its audit events: {}", member.getId(), failure.getMessage());
    }
    repairs.put(
        member.getId(),
        new Repair(calledVersion, member.liveSinceNanos(), context.getNanos(), succeeded));
    outcomes.notifyChange();
  }
}
