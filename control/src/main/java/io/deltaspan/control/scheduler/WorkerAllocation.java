package io.deltaspan.control.scheduler;

import io.deltaspan.control.membership.Member;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.storage.ReplicaSelector;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The workers of a stage. Cells are divided by worker count, so the worker with the least memory
 * limits all. A node therefore runs only as many workers as get {@code workerBytes} each, and a
 * node with less takes no part. Fewer workers also hold fewer cells at once.
 *
 * @param capacityBytes the memory of all workers that the stage can use, less {@link
 *     JobRequest#computeOverheadBytes}; it may be negative
 */
record WorkerAllocation(List<Member> participants, long workerBytes, long capacityBytes) {
  /**
   * What a stage's failed attempts have shown it to need.
   *
   * @param needsAllMemory whether the capacity matters more than the number of workers
   * @param minWorkerBytes ignored if no allocation with enough capacity has it
   */
  record Demand(boolean needsAllMemory, long minWorkerBytes) {}

  record Shortage(long neededBytes, long availableBytes) {}

  /** Capacities that differ by less are equally good, so that more workers win. */
  private static final double CAPACITY_TOLERANCE = 0.9;

  /** Returns the allocation with the most workers among those with enough capacity. */
  static WorkerAllocation select(
      JobRequest request, List<Member> candidates, int replicaCount, Demand demand) {
    List<WorkerAllocation> all = listAllocations(request, candidates, replicaCount);
    List<WorkerAllocation> sufficient =
        all.stream().filter(each -> each.satisfies(request, demand.minWorkerBytes())).toList();
    List<WorkerAllocation> options = sufficient.isEmpty() ? all : sufficient;
    long maxBytes = findMaxCapacity(options);
    long targetBytes =
        Math.clamp(
            request.memoryBytes(), (long) (CAPACITY_TOLERANCE * (double) maxBytes), maxBytes);
    long minBytes =
        demand.needsAllMemory()
            ? targetBytes
            : Math.min(targetBytes, StageSlots.ESTIMATE_FACTOR * request.memoryBytes());
    return options.stream()
        .filter(each -> each.capacityBytes >= minBytes)
        .min(Comparator.comparingLong(WorkerAllocation::workerBytes))
        .orElseThrow();
  }

  /** Returns the most memory that a stage of {@code request} can use on {@code candidates}. */
  static long computeCapacity(JobRequest request, List<Member> candidates, int replicaCount) {
    return findMaxCapacity(listAllocations(request, candidates, replicaCount));
  }

  /**
   * Returns the memory that {@code request} needs and that {@code candidates} have, both with that
   * of one worker on each node, if it does not fit.
   */
  static Optional<Shortage> findShortage(
      JobRequest request, List<Member> candidates, int replicaCount) {
    long missingBytes = request.memoryBytes() - computeCapacity(request, candidates, replicaCount);
    long neededBytes = request.memoryBytes() + request.computeOverheadBytes(candidates.size());
    return missingBytes <= 0
        ? Optional.empty()
        : Optional.of(new Shortage(neededBytes, Math.max(0, neededBytes - missingBytes)));
  }

  /** Returns the budget of the next sufficient allocation whose workers are clearly larger. */
  Optional<Long> findLargerWorkerBytes(
      JobRequest request, List<Member> candidates, int replicaCount) {
    return listAllocations(request, candidates, replicaCount).stream()
        .filter(each -> each.satisfies(request, workerBytes * 3 / 2))
        .map(WorkerAllocation::workerBytes)
        .min(Comparator.naturalOrder());
  }

  /** Returns the least share of every node's budget with which the stage may succeed. */
  double computeMinShare(JobRequest request) {
    long overheadBytes = request.computeOverheadBytes(sumWorkers(participants, workerBytes));
    return Math.min(
        1, (double) (request.memoryBytes() + overheadBytes) / (capacityBytes + overheadBytes));
  }

  /**
   * Returns the participants, each with the number of its workers as its thread count. A stage that
   * needs all memory divides its work evenly, also among slow nodes.
   */
  List<NodeRecord> listRecords(Demand demand) {
    return participants.stream()
        .map(
            member ->
                member
                    .entry()
                    .toRecord(
                        true,
                        demand.needsAllMemory()
                            ? NodeRecord.FULL_SPEED_PERCENT
                            : member.speedPercent())
                    .withThreadCount(countWorkers(member, workerBytes)))
        .toList();
  }

  private boolean satisfies(JobRequest request, long minWorkerBytes) {
    return workerBytes >= minWorkerBytes && capacityBytes >= request.memoryBytes();
  }

  /**
   * The first uses every thread, and the last has the largest workers. A load sizes its cells by
   * the workers' memory, so it uses every thread of the nodes with the most for each.
   */
  private static List<WorkerAllocation> listAllocations(
      JobRequest request, List<Member> candidates, int replicaCount) {
    long maxThreadBytes =
        candidates.stream()
            .mapToLong(member -> getMemoryBytes(member) / getThreadCount(member))
            .max()
            .orElse(0);
    int minMachineCount = Math.min(replicaCount, Member.countMachines(candidates));
    boolean separatesZones = hasEnoughZones(candidates, replicaCount);
    return candidates.stream()
        .flatMapToLong(WorkerAllocation::streamWorkerBytes)
        .filter(bytes -> !request.kind().createsSnapshot() || bytes <= maxThreadBytes)
        .distinct()
        .sorted()
        .mapToObj(bytes -> create(request, candidates, bytes))
        .filter(each -> Member.countMachines(each.participants) >= minMachineCount)
        .filter(each -> !separatesZones || hasEnoughZones(each.participants, replicaCount))
        .toList();
  }

  private static WorkerAllocation create(
      JobRequest request, List<Member> candidates, long workerBytes) {
    List<Member> participants =
        candidates.stream().filter(member -> countWorkers(member, workerBytes) > 0).toList();
    long workerCount = sumWorkers(participants, workerBytes);
    // A load alone divides its work in proportion to the budgets.
    boolean usesAllMemory =
        request.kind().createsSnapshot()
            || participants.stream()
                .allMatch(
                    each -> getMemoryBytes(each) / countWorkers(each, workerBytes) == workerBytes);
    long usedBytes =
        usesAllMemory ? Member.sumMemoryBytes(participants) : workerBytes * workerCount;
    return new WorkerAllocation(
        participants, workerBytes, usedBytes - request.computeOverheadBytes(workerCount));
  }

  private static boolean hasEnoughZones(List<Member> members, int replicaCount) {
    return ReplicaSelector.hasEnoughZones(
        members.stream().map(member -> member.entry().toStorageNode()), replicaCount);
  }

  private static long sumWorkers(List<Member> members, long workerBytes) {
    return members.stream().mapToLong(member -> countWorkers(member, workerBytes)).sum();
  }

  private static long findMaxCapacity(List<WorkerAllocation> allocations) {
    return allocations.stream().mapToLong(WorkerAllocation::capacityBytes).max().orElse(0);
  }

  private static LongStream streamWorkerBytes(Member member) {
    return IntStream.rangeClosed(1, getThreadCount(member))
        .mapToLong(workerCount -> getMemoryBytes(member) / workerCount);
  }

  private static int countWorkers(Member member, long workerBytes) {
    return (int)
        Math.min(getThreadCount(member), getMemoryBytes(member) / Math.max(1, workerBytes));
  }

  private static long getMemoryBytes(Member member) {
    return member.entry().registration().memoryBytes();
  }

  private static int getThreadCount(Member member) {
    return member.entry().registration().threadCount();
  }
}
