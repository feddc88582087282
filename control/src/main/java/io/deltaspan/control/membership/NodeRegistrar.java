package io.deltaspan.control.membership;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.ClusterSettings;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.catalog.NodeEntry.Registration;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.RegistrationRefusal;
import io.deltaspan.control.term.LeaderContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Decides which processes join. A disk belongs to the address at which it registered, and an
 * address to the process that it reaches. A copy of a disk therefore never joins, whether or not
 * its original runs, unless the operator has put it in the original's place.
 */
public final class NodeRegistrar {
  private static final Duration CONTACT_POLL_INTERVAL = Duration.ofMillis(100);

  private final LeaderContext context;
  private final Catalog catalog;

  public NodeRegistrar(LeaderContext context) {
    this.context = context;
    catalog = context.catalog();
  }

  /** {@code previousAddress} is the value of {@code --moved-from}. */
  public LeaderProtocol.Enrollment registerNode(
      Command.RegisterNode command, @Nullable String previousAddress) {
    Registration registration = command.registration();
    if (isReplaced(registration)) {
      throw new RegistrationRefusal(
          RegistrationRefusal.Kind.REPLACED,
          "%s at %s; stop this process"
              .formatted(LeaderProtocol.REPLACED_REASON, registration.address()));
    }
    NodeEntry original = catalog.findBoundNode(registration.diskId()).orElse(null);
    if (original != null
        && !original.getAddress().equals(registration.address())
        && (!original.getAddress().equals(previousAddress)
            || ownsAddress(original.registration()))) {
      throw describeCopy(registration, original);
    }
    if (displacesProcess(registration)) {
      checkAddressOwner(registration, original);
    }
    int nodeId = context.commitCommand(command).asInt();
    ClusterSettings settings = catalog.getSettings();
    return new LeaderProtocol.Enrollment(
        settings.clusterId(), nodeId, settings.faultTolerance(), context.log().getLeaderVersion());
  }

  /**
   * A replaced process gets no probes, and so registers again for as long as it runs. After a
   * restart, it would accept its successor's messages from any node with an outdated DNS answer.
   */
  private boolean isReplaced(Registration registration) {
    return catalog.isReplaced(registration.incarnation())
        || (catalog.isDiskReplaced(registration.diskId())
            && catalog.listNodes().stream()
                .filter(entry -> entry.getAddress().equals(registration.address()))
                .anyMatch(successor -> isRunning(successor.registration())));
  }

  /**
   * This leader's DNS answer may be outdated, and lead to the replaced machine. Its successor then
   * responds only on an established connection, or else gets no probes and searches for the leader.
   */
  private boolean isRunning(Registration successor) {
    long startNanos = System.nanoTime();
    long deadlineNanos = startNanos + 2 * context.timings().probeTimeout().toNanos();
    if (callProcess(successor).handle((_, failure) -> failure == null).join()
        || ownsAddress(successor)) {
      return true;
    }
    while (!context.log().hasContactSince(successor.incarnation(), startNanos)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      context.checkLeading();
      LockSupport.parkNanos(CONTACT_POLL_INTERVAL.toNanos());
    }
    return true;
  }

  private boolean displacesProcess(Registration registration) {
    return catalog.listNodes().stream()
        .map(NodeEntry::registration)
        .filter(other -> !other.incarnation().equals(registration.incarnation()))
        .anyMatch(
            other ->
                other.address().equals(registration.address())
                    || other.diskId().equals(registration.diskId()));
  }

  private void checkAddressOwner(Registration registration, @Nullable NodeEntry original) {
    try {
      Futures.awaitResult(callProcess(registration));
    } catch (DeltaspanException failure) {
      if (original != null && ownsAddress(original.registration())) {
        throw describeCopy(registration, original);
      }
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "%s does not reach the process of data directory %s; check --advertise, or stop that process (%s)"
              .formatted(
                  registration.address(), registration.dataDirectory(), failure.getMessage()),
          failure);
    }
  }

  /** Uses a new connection, since the host name may have moved. */
  private boolean ownsAddress(Registration registration) {
    context.endpoint().retireConnections(registration.address());
    return callProcess(registration).handle((_, failure) -> failure == null).join();
  }

  private CompletableFuture<?> callProcess(Registration registration) {
    return context
        .endpoint()
        .callProcess(
            registration.address(),
            registration.incarnation(),
            NodeProtocol.FIND_LEADER,
            new NodeProtocol.LeaderQuery(null),
            context.timings().probeTimeout());
  }

  private static DeltaspanException describeCopy(Registration copy, NodeEntry original) {
    return new RegistrationRefusal(
        RegistrationRefusal.Kind.COPY,
        ("%s: %s belongs to node %d at %s. To make a separate cluster from copies, use 'deltaspan"
                + " cluster detach' and 'deltaspan cluster rebuild' (docs/backup-and-recovery.md). If the node has moved, stop it at"
                + " that address, and pass --moved-from %s")
            .formatted(
                LeaderProtocol.COPY_REASON,
                copy.dataDirectory(),
                original.id(),
                original.getAddress(),
                original.getAddress()));
  }
}
