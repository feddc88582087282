package io.deltaspan.control.protocol;

import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The leader's calls to the nodes of a task stage. Each may be repeated, by any leader. Parts are
 * named by their part ids.
 */
public final class TaskProtocol {
  /**
   * Starts a generation of the stage, which replaces an earlier one on the node. The epoch of the
   * request's fence identifies it.
   *
   * @param finishedParts the parts that need not be computed again
   */
  public record Start(NodeProtocol.StageRequest step, int[] finishedParts) {}

  /**
   * Asks for a report. It is due after {@code waitMillis}, or once the node has run its own tasks
   * and the report's version exceeds {@code seenVersion}.
   */
  public record Poll(long artifactId, @Nullable Start start, long seenVersion, long waitMillis) {}

  /** What a node does for a stage. */
  public enum Activity {
    /** It does not run the stage, and only holds copies. */
    ABSENT,
    /** It has work, or watches a node whose work it could take over. */
    BUSY,
    IDLE,
    /** It has stopped running tasks after a failure. */
    FAILED
  }

  /**
   * A node's whole state in a stage.
   *
   * @param partCount the parts that the stage's tasks write, or 0 if the node does not know them
   * @param writtenParts what the node has written in its latest generation, with the nodes that
   *     acknowledged the copies
   * @param heldParts those of these parts of which it has a copy, from any writer
   */
  public record Report(
      long version,
      Activity activity,
      int partCount,
      List<PartPlacement> writtenParts,
      int[] heldParts,
      JobRecord.@Nullable Failure failure) {
    /** Stands for a node's first report until that arrives. */
    public static final Report STARTING =
        new Report(0, Activity.BUSY, 0, List.of(), new int[0], null);
  }

  /**
   * Makes a node the writer of parts that it holds. It adds the copies that they lack, on nodes
   * other than the avoided ones.
   *
   * @param holderIdsByPart the nodes that have reported a copy
   */
  public record Rewrite(
      long artifactId, Map<Integer, int[]> holderIdsByPart, Set<Integer> avoidedIds) {}

  /**
   * Fails unless the process {@code incarnation} has a copy of each of {@code heldParts}, and wrote
   * each of {@code writtenParts}.
   */
  public record Confirm(long artifactId, String incarnation, int[] heldParts, int[] writtenParts) {}

  /** The sum of the totals of a {@link Confirm}'s written parts, if it names any. */
  public record Confirmation(
      byte @Nullable [] totals, TaskProgram.@Nullable NodeCounters counters) {}

  public static final RpcMethod<Poll, Report> POLL =
      RpcMethod.forJson("tasks.poll", Poll.class, Report.class);

  /** Returns once the writes are queued. */
  public static final RpcMethod<Rewrite, Boolean> REWRITE =
      RpcMethod.forJson("tasks.rewrite", Rewrite.class, Boolean.class);

  public static final RpcMethod<Confirm, Confirmation> CONFIRM =
      RpcMethod.forJson("tasks.confirm", Confirm.class, Confirmation.class);

  private TaskProtocol() {}
}
