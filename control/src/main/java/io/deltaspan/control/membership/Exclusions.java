package io.deltaspan.control.membership;

import io.deltaspan.control.model.NodeFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The confirmed faults, at most one per machine. An exclusion ends when its minimum duration has
 * passed and the node passes a check. That duration doubles if the fault soon returns. Thread-safe.
 */
public final class Exclusions {
  /**
   * An excluded machine's latest fault.
   *
   * @param timeNanos the start of a current exclusion, or the end of a former one
   * @param peerAddresses the other ends of all links that were found broken during the exclusion
   */
  public record Exclusion(NodeFault fault, long timeNanos, Set<String> peerAddresses) {
    Exclusion(NodeFault fault, long timeNanos) {
      this(fault, timeNanos, Stream.ofNullable(fault.peerAddress()).collect(Collectors.toSet()));
    }

    Exclusion replaceFault(NodeFault latest) {
      return new Exclusion(
          latest.replaceRepeatCount(fault.repeatCount()),
          timeNanos,
          Stream.concat(peerAddresses.stream(), Stream.ofNullable(latest.peerAddress()))
              .collect(Collectors.toSet()));
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Exclusions.class);
  private static final int MAX_REPEAT_COUNT = 4;

  /** An exclusion is forgotten after this multiple of its duration. */
  private static final int MEMORY_FACTOR = 4;

  private final Supplier<Duration> firstDuration;
  private final Map<String, Exclusion> currentByMachine = new LinkedHashMap<>();
  private final Map<String, Exclusion> formerByMachine = new HashMap<>();

  Exclusions(Supplier<Duration> firstDuration) {
    this.firstDuration = firstDuration;
  }

  /** Takes over a current or former exclusion from the previous leader. */
  synchronized void inheritFault(String machine, NodeFault fault, long nowNanos) {
    (fault.ended() ? formerByMachine : currentByMachine)
        .put(machine, new Exclusion(fault, nowNanos));
    if (!fault.ended()) {
      LOG.info("machine {} is still excluded: {}", machine, describeFault(fault));
    }
  }

  /** Starts an exclusion, or updates the reason of the current one. */
  synchronized void recordFault(String machine, NodeFault fault, long nowNanos) {
    Exclusion current = currentByMachine.get(machine);
    if (current != null) {
      currentByMachine.put(machine, current.replaceFault(fault));
      if (current.fault().kind() != fault.kind()) {
        LOG.warn("machine {} stays excluded: {}", machine, describeFault(fault));
      }
      return;
    }
    forgetFormer(nowNanos);
    Exclusion former = formerByMachine.remove(machine);
    NodeFault counted =
        former != null
            ? fault.replaceRepeatCount(Math.min(former.fault().repeatCount() + 1, MAX_REPEAT_COUNT))
            : fault;
    currentByMachine.put(machine, new Exclusion(counted, nowNanos));
    LOG.warn(
        "excluding machine {} for at least {} s: {}",
        machine,
        getDuration(counted).toSeconds(),
        describeFault(fault));
  }

  /** Records that a link of an excluded machine works again. */
  public synchronized void removePeer(String machine, String peerAddress) {
    currentByMachine.computeIfPresent(
        machine,
        (_, current) ->
            new Exclusion(
                current.fault(),
                current.timeNanos(),
                current.peerAddresses().stream()
                    .filter(address -> !address.equals(peerAddress))
                    .collect(Collectors.toSet())));
  }

  /** Ends the exclusion of {@code machine}, if its minimum duration has passed. */
  public synchronized void recordPassedCheck(String machine, long nowNanos) {
    Exclusion current = currentByMachine.get(machine);
    if (current != null
        && nowNanos - current.timeNanos() >= getDuration(current.fault()).toNanos()) {
      endExclusion(machine, "it has passed its checks", nowNanos);
    }
  }

  public synchronized void endExclusion(String machine, String reason, long nowNanos) {
    Exclusion current = currentByMachine.remove(machine);
    if (current != null) {
      formerByMachine.put(machine, new Exclusion(current.fault().markEnded(), nowNanos));
      LOG.info("machine {} is no longer excluded: {}", machine, reason);
    }
  }

  /** Returns the current exclusions by machine, the oldest first. */
  public synchronized Map<String, Exclusion> getCurrent() {
    return new LinkedHashMap<>(currentByMachine);
  }

  /** Returns the faults of the current exclusions and of the remembered former ones. */
  public synchronized List<NodeFault> listFaults(long nowNanos) {
    forgetFormer(nowNanos);
    return Stream.concat(currentByMachine.values().stream(), formerByMachine.values().stream())
        .map(Exclusion::fault)
        .toList();
  }

  private void forgetFormer(long nowNanos) {
    formerByMachine
        .values()
        .removeIf(
            former ->
                nowNanos - former.timeNanos()
                    >= MEMORY_FACTOR * getDuration(former.fault()).toNanos());
  }

  /**
   * Returns {@code candidates} without the excluded machines, but on at least {@code
   * minimumMachineCount} machines. It then retains machines without a known broken link between
   * them, preferring working disks, and then the oldest exclusions.
   */
  public static List<Member> removeExcluded(List<Member> candidates, int minimumMachineCount) {
    List<Member> healthy = candidates.stream().filter(member -> !member.isFaulty()).toList();
    if (healthy.size() == candidates.size()
        || Member.countMachines(healthy) >= minimumMachineCount) {
      return healthy;
    }
    Map<String, List<Member>> membersByMachine = new LinkedHashMap<>();
    Stream.concat(
            healthy.stream(),
            candidates.stream()
                .filter(Member::isFaulty)
                .sorted(
                    Comparator.comparing(
                        member -> Objects.requireNonNull(member.exclusion()),
                        Comparator.comparing(Exclusions::preventsWrites)
                            .thenComparingLong(Exclusion::timeNanos))))
        .forEach(
            member ->
                membersByMachine
                    .computeIfAbsent(member.entry().getMachine(), _ -> new ArrayList<>())
                    .add(member));
    List<List<Member>> machines = List.copyOf(membersByMachine.values());
    Set<Member> retained =
        findConnected(machines, minimumMachineCount)
            .orElseGet(() -> machines.stream().limit(minimumMachineCount).flatMap(List::stream))
            .collect(Collectors.toSet());
    return candidates.stream().filter(retained::contains).toList();
  }

  /** Returns whether {@code count} machines of {@code members} have no known broken link. */
  public static boolean hasConnectedMachines(List<Member> members, int count) {
    List<Member> retained = removeExcluded(members, count);
    return Member.countMachines(retained) >= count
        && retained.stream()
            .filter(Member::isFaulty)
            .noneMatch(member -> hasBrokenLink(List.of(member), retained));
  }

  private static boolean preventsWrites(Exclusion exclusion) {
    return exclusion.fault().kind() == NodeFault.Kind.HUNG_DISK
        || exclusion.fault().kind() == NodeFault.Kind.FAILING_DISK;
  }

  /** Returns the nodes of the first {@code count} machines of which no two have a broken link. */
  private static Optional<Stream<Member>> findConnected(List<List<Member>> machines, int count) {
    if (count == 0) {
      return Optional.of(Stream.empty());
    }
    for (int index = 0; index + count <= machines.size(); index++) {
      List<Member> first = machines.get(index);
      List<List<Member>> reachable =
          machines.stream()
              .skip(index + 1L)
              .filter(other -> !hasBrokenLink(first, other) && !hasBrokenLink(other, first))
              .toList();
      Optional<Stream<Member>> others = findConnected(reachable, count - 1);
      if (others.isPresent()) {
        return Optional.of(Stream.concat(first.stream(), others.get()));
      }
    }
    return Optional.empty();
  }

  private static boolean hasBrokenLink(List<Member> machine, List<Member> other) {
    Exclusion exclusion = machine.getFirst().exclusion();
    return exclusion != null
        && other.stream().map(Member::getAddress).anyMatch(exclusion.peerAddresses()::contains);
  }

  private Duration getDuration(NodeFault fault) {
    return firstDuration.get().multipliedBy(1L << fault.repeatCount());
  }

  private static String describeFault(NodeFault fault) {
    return "%s at %s: %s".formatted(fault.kind().getLabel(), fault.address(), fault.detail());
  }
}
