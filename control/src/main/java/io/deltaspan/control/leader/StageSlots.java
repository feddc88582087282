package io.deltaspan.control.leader;

import io.deltaspan.common.Priority;
import io.deltaspan.control.model.JobRequest;
import java.util.List;

/**
 * Decides which stages run together. Each priority has a slot for one collective build and one
 * collective query, and a few for task stages and for interactive jobs. A collective stage gets the
 * same share of every node's memory, and the shares add up to at most 1, so it has its memory on
 * all nodes or does not start.
 */
final class StageSlots {
  /** A running stage. A task stage has no share, since each of its tasks reserves memory. */
  record Grant(JobRequest request, double memoryShare) {}

  /** The stages of one class compete for the same slots. */
  record SlotClass(Priority priority, boolean interactive, boolean isBuild, boolean isTaskStage) {
    static SlotClass classifyStage(JobRequest request, boolean isTaskStage) {
      return new SlotClass(
          request.priority(),
          request.interactive(),
          request.kind().isBuild(),
          isTaskStage && !request.interactive());
    }
  }

  /** Each open task stage holds intermediate values on every node, and costs the leader polls. */
  private static final int MAX_TASK_STAGES = 4;

  private static final int MAX_INTERACTIVE_STAGES = 8;
  private static final int MAX_INTERACTIVE_STAGES_PER_USER = 4;

  /** Also the least share of any stage, since the estimates ignore the workers' fixed buffers. */
  private static final double INTERACTIVE_SHARE = 1.0 / 16;

  /** A stage with only its least memory would spill, or search one source at a time. */
  static final int ESTIMATE_FACTOR = 2;

  private StageSlots() {}

  static boolean hasFreeSlot(JobRequest request, boolean isTaskStage, List<Grant> running) {
    SlotClass slotClass = SlotClass.classifyStage(request, isTaskStage);
    List<JobRequest> sameClass =
        running.stream()
            .filter(
                grant ->
                    SlotClass.classifyStage(grant.request(), grant.memoryShare() == 0)
                        .equals(slotClass))
            .map(Grant::request)
            .toList();
    if (!request.interactive()) {
      return sameClass.size() < (isTaskStage ? MAX_TASK_STAGES : 1);
    }
    return sameClass.size() < MAX_INTERACTIVE_STAGES
        && sameClass.stream().filter(other -> other.user().equals(request.user())).count()
            < MAX_INTERACTIVE_STAGES_PER_USER;
  }

  /**
   * Returns the stage's share of the memory, or 0 if it does not fit beside {@code running}. It
   * leaves half of the free memory to later stages where it can.
   *
   * @param minShare the least share with which the stage may succeed, at most 1
   */
  static double grantMemory(JobRequest request, double minShare, List<Grant> running) {
    double freeShare = 1 - running.stream().mapToDouble(Grant::memoryShare).sum();
    double neededShare = Math.max(minShare, INTERACTIVE_SHARE);
    if (neededShare > freeShare) {
      return 0;
    }
    double preferredShare = request.interactive() ? 0 : freeShare / 2;
    return Math.clamp(Math.max(ESTIMATE_FACTOR * minShare, preferredShare), neededShare, freeShare);
  }
}
