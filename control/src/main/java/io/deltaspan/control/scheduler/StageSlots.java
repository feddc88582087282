package io.deltaspan.control.scheduler;

import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRequest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which stages run together. Each priority has a slot for one collective build and one
 * collective query, and a few for task stages and for interactive jobs. A collective stage gets the
 * same share of every node's memory, and the shares add up to at most 1, so it has its memory on
 * all nodes or does not start. So does a task stage for the values that its tasks do not reserve,
 * unless they fit in {@link #GUARANTEED_TASK_SHARE}. A stage with a scope counts as a task stage,
 * and only on its own nodes.
 */
final class StageSlots {
  /**
   * A running stage.
   *
   * @param guaranteedShare its part of {@link #GUARANTEED_TASK_SHARE}, if {@code memoryShare} is 0
   * @param demand {@link TaskDemand#NONE} for a collective stage
   */
  record Grant(
      JobRequest request,
      boolean isTaskStage,
      double memoryShare,
      double guaranteedShare,
      TaskDemand demand) {
    /**
     * Returns whether the stage relies on another's values, whose memory it keeps until it ends.
     */
    boolean sharesMemory() {
      return memoryShare + guaranteedShare < demand.share();
    }

    /** Returns this grant as one that takes the slot of a small stage, for {@link #hasFreeSlot}. */
    Grant withoutWideSlot() {
      return new Grant(request, isTaskStage, memoryShare, guaranteedShare, TaskDemand.NONE);
    }
  }

  /**
   * The memory of a task stage.
   *
   * @param ownShare what it needs beside a stage of its kind that has the same {@code inputIds}
   * @param nodeIds the participants of a stage with a scope, which may be a collective one; empty
   *     for a stage of all nodes
   */
  record TaskDemand(double share, double ownShare, List<Long> inputIds, Set<Integer> nodeIds) {
    /** Also that of a stage that is not planned yet. */
    static final TaskDemand NONE = new TaskDemand(0, 0, List.of());

    TaskDemand(double share, double ownShare, List<Long> inputIds) {
      this(share, ownShare, inputIds, Set.of());
    }

    boolean usesNode(int nodeId) {
      return nodeIds.isEmpty() || nodeIds.contains(nodeId);
    }

    /** Returns whether the stage is known to run on all nodes. */
    boolean isWide() {
      return nodeIds.isEmpty() && !equals(NONE);
    }
  }

  /**
   * The stages of one class compete for the same slots.
   *
   * @param fileKind the kind of a job that accesses external files, or null. Such a stage may hang
   *     or take hours, so each kind has its own slots
   */
  record SlotClass(
      Priority priority,
      boolean interactive,
      boolean isBuild,
      @Nullable JobKind fileKind,
      boolean isTaskStage) {
    static SlotClass classifyStage(JobRequest request, boolean isTaskStage) {
      return new SlotClass(
          request.priority(),
          request.interactive(),
          request.kind().isBuild(),
          request.kind().accessesFiles() ? request.kind() : null,
          isTaskStage && !request.interactive());
    }
  }

  /** Each open task stage holds intermediate values on every node, and costs the leader polls. */
  private static final int MAX_TASK_STAGES = 4;

  /** Also counts the stages with a scope, and those that are being planned. */
  private static final int MAX_SMALL_STAGES = 32;

  private static final int MAX_INTERACTIVE_STAGES = 8;
  private static final int MAX_INTERACTIVE_STAGES_PER_USER = 4;

  /** Also the least share of any stage, since the estimates ignore the workers' fixed buffers. */
  private static final double INTERACTIVE_SHARE = 1.0 / 16;

  /** A stage with only its least memory would spill, or search one source at a time. */
  static final int ESTIMATE_FACTOR = 2;

  /** The sources that share the barriers of a search without the index grow with its memory. */
  private static final int PLAIN_SEARCH_FACTOR = 8;

  /** What a node's memory pool leaves to tasks beside any stage. */
  private static final double GUARANTEED_TASK_SHARE = 1.0 / MemoryPool.GUARANTEED_DIVISOR;

  /** Stands for the nodes that run only the stages of all nodes. */
  private static final int NO_NODE_ID = -1;

  private StageSlots() {}

  static boolean hasFreeSlot(
      JobRequest request, boolean isTaskStage, TaskDemand demand, List<Grant> running) {
    SlotClass slotClass = SlotClass.classifyStage(request, isTaskStage);
    List<Grant> sameClass =
        running.stream()
            .filter(
                grant ->
                    SlotClass.classifyStage(grant.request(), grant.isTaskStage()).equals(slotClass))
            .toList();
    List<Grant> sameUser =
        sameClass.stream().filter(grant -> grant.request().user().equals(request.user())).toList();
    if (!request.interactive()) {
      long wideCount = sameClass.stream().filter(grant -> grant.demand().isWide()).count();
      // An export is a single stage, so users cannot take turns between its stages.
      boolean hasWideSlot =
          wideCount < MAX_TASK_STAGES
              || (slotClass.fileKind() != null
                  && sameUser.stream().noneMatch(grant -> grant.demand().isWide()));
      return isTaskStage
          ? sameClass.size() < MAX_SMALL_STAGES && (!demand.isWide() || hasWideSlot)
          : sameClass.isEmpty();
    }
    return sameClass.size() < MAX_INTERACTIVE_STAGES
        && sameUser.size() < MAX_INTERACTIVE_STAGES_PER_USER;
  }

  /**
   * Returns a collective stage's grant, unless it does not fit beside {@code running}. It leaves
   * half of the free memory to later stages where it can. A large search without the index leaves a
   * quarter, or else the least memory of another such search.
   *
   * @param minShare the least share with which the stage may succeed, at most 1
   */
  static Optional<Grant> grantMemory(JobRequest request, double minShare, List<Grant> running) {
    double freeShare = computeFreeShare(TaskDemand.NONE, running);
    double neededShare = Math.max(minShare, INTERACTIVE_SHARE);
    if (neededShare > freeShare) {
      return Optional.empty();
    }
    double preferredShare = request.interactive() ? 0 : freeShare / 2;
    if (!request.interactive() && request.kind() == JobKind.SSSP && !request.usesIndex()) {
      double maxShare = freeShare - Math.max(freeShare / 4, minShare);
      preferredShare = Math.max(preferredShare, Math.min(PLAIN_SEARCH_FACTOR * minShare, maxShare));
    }
    double share =
        Math.clamp(Math.max(ESTIMATE_FACTOR * minShare, preferredShare), neededShare, freeShare);
    return Optional.of(new Grant(request, false, share, 0, TaskDemand.NONE));
  }

  /** Returns a task stage's grant, unless it does not fit beside {@code running}. */
  static Optional<Grant> grantTaskMemory(
      JobRequest request, TaskDemand demand, List<Grant> running) {
    if (fitsGuaranteedShare(demand.share(), demand, running)) {
      return Optional.of(new Grant(request, true, 0, demand.share(), demand));
    }
    if (request.interactive()
        && fitsGuaranteedShare(demand.ownShare(), demand, running)
        && running.stream()
            .anyMatch(
                other ->
                    other.request().kind() == request.kind()
                        && (other.memoryShare() > 0 || other.sharesMemory())
                        && other.demand().inputIds().equals(demand.inputIds())
                        && other.demand().share() >= demand.share())) {
      return Optional.of(new Grant(request, true, 0, demand.ownShare(), demand));
    }
    Grant grant = new Grant(request, true, demand.share(), 0, demand);
    return computeFreeShare(demand, Stream.concat(running.stream(), Stream.of(grant)).toList()) >= 0
        ? Optional.of(grant)
        : Optional.empty();
  }

  /** Returns whether a task stage of {@code share} can start without delaying another stage. */
  static boolean fitsGuaranteedShare(double share, TaskDemand demand, List<Grant> running) {
    return share
            + findMaxLoad(
                demand,
                running,
                grants -> grants.stream().mapToDouble(Grant::guaranteedShare).sum())
        <= GUARANTEED_TASK_SHARE;
  }

  private static double computeFreeShare(TaskDemand demand, List<Grant> running) {
    return 1
        - findMaxLoad(
            demand,
            running,
            grants ->
                grants.stream()
                    .collect(Collectors.groupingBy(grant -> grant.demand().inputIds()))
                    .values()
                    .stream()
                    .mapToDouble(StageSlots::computeHeldShare)
                    .sum());
  }

  /** Returns the largest {@code load} of the stages on one of the nodes of {@code demand}. */
  private static double findMaxLoad(
      TaskDemand demand, List<Grant> running, ToDoubleFunction<List<Grant>> load) {
    Stream<Integer> nodeIds = running.stream().flatMap(grant -> grant.demand().nodeIds().stream());
    return Stream.concat(Stream.of(NO_NODE_ID), nodeIds.distinct().filter(demand::usesNode))
        .map(id -> running.stream().filter(grant -> grant.demand().usesNode(id)).toList())
        .mapToDouble(load)
        .max()
        .orElseThrow();
  }

  /** All of {@code grants} have the same inputs. */
  private static double computeHeldShare(List<Grant> grants) {
    return Math.max(
        grants.stream().mapToDouble(Grant::memoryShare).sum(),
        grants.stream()
            .filter(Grant::sharesMemory)
            .mapToDouble(grant -> grant.demand().share())
            .max()
            .orElse(0));
  }
}
