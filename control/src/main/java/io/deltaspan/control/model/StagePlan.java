package io.deltaspan.control.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.common.PackedJson;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Every choice that affects the bytes of one stage of a job. One log entry commits it when the
 * stage opens and gives it a new artifact id. It never changes: other choices need another stage.
 *
 * @param inputIds the artifacts that the stage reads. They exist while it is open, and a result
 *     refers to them afterwards
 * @param parameters for the stage's program; the control plane does not interpret them
 * @param memoryShare the part of every node's memory that a collective stage may use, or that the
 *     leader sets aside for a task stage
 * @param layers of the output; empty in the log entries of earlier releases, and for a single
 *     {@link LayerPlan#NEW}
 * @param scope null for a stage of all nodes
 */
public record StagePlan(
    Execution execution,
    Output output,
    List<Long> inputIds,
    PackedJson parameters,
    double memoryShare,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<LayerPlan> layers,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Scope scope) {

  /**
   * Restricts a small stage to the nodes that store its parts. It takes memory only there, and runs
   * beside other stages. The program must be correct with any nodes: an attempt that follows a lack
   * of memory has all of them.
   *
   * @param homeParts part indexes; for tasks, those of their homes and of their outputs
   * @param workerCount the most workers of a collective stage, on all nodes together
   * @param workerBytes the memory of each of them
   */
  public record Scope(int[] homeParts, int workerCount, long workerBytes) {
    public static Scope forTasks(int[] homeParts) {
      return new Scope(homeParts, 0, 0);
    }
  }

  public StagePlan {
    layers = Objects.requireNonNullElse(layers, List.of());
  }

  public StagePlan(
      Execution execution,
      Output output,
      List<Long> inputIds,
      PackedJson parameters,
      double memoryShare) {
    this(execution, output, inputIds, parameters, memoryShare, List.of(), null);
  }

  public StagePlan(Execution execution, Output output, List<Long> inputIds, PackedJson parameters) {
    this(execution, output, inputIds, parameters, 0);
  }

  record Halving(int halvingCount) {}

  /** How a stage runs. */
  public enum Execution {
    /** All workers run together. After any fault, the stage is opened again. */
    COLLECTIVE,
    /** Deterministic functions from parts to parts, which may be repeated under the same id. */
    TASKS
  }

  /** What the stage's artifact becomes. */
  public enum Output {
    /** A part of the job's result; a load's is the snapshot, and an index build's the index. */
    RESULT,
    /** An input of the job's later stages, which is deleted when the job ends in any way. */
    CHECKPOINT,
    /** A checkpoint that also becomes the {@link SnapshotRecord#conversion} of the job's base. */
    CONVERSION
  }

  /** Returns this stage with half of its work, {@code halvingCount} times over. */
  public StagePlan withHalvingCount(int halvingCount) {
    return halvingCount == 0
        ? this
        : new StagePlan(
            execution,
            output,
            inputIds,
            PackedJson.pack(new Halving(halvingCount)),
            memoryShare,
            layers,
            scope);
  }

  /** Returns the argument of {@link #withHalvingCount} for a plan of {@link #createStep}, or 0. */
  public int decodeHalvingCount() {
    return parameters.equals(PackedJson.EMPTY_OBJECT)
        ? 0
        : parameters.unpackStrictly(Halving.class).halvingCount();
  }

  public StagePlan withMemoryShare(double share) {
    return new StagePlan(execution, output, inputIds, parameters, share, layers, scope);
  }

  /** Returns this stage with an output of {@code newLayers}, whose parts it writes by part id. */
  public StagePlan withLayers(List<LayerPlan> newLayers) {
    return new StagePlan(execution, output, inputIds, parameters, memoryShare, newLayers, scope);
  }

  public StagePlan withOutput(Output newOutput) {
    return new StagePlan(execution, newOutput, inputIds, parameters, memoryShare, layers, scope);
  }

  public StagePlan withScope(@Nullable Scope newScope) {
    return new StagePlan(execution, output, inputIds, parameters, memoryShare, layers, newScope);
  }

  /** Returns the layers of the output, at least one. */
  public List<LayerPlan> listLayers() {
    return layers.isEmpty() ? List.of(LayerPlan.NEW) : layers;
  }

  public StagePlan withCheckpoint(Execution newExecution) {
    return new StagePlan(
        newExecution, Output.CHECKPOINT, inputIds, parameters, memoryShare, layers, scope);
  }

  /** Returns the plan of a stage: one collective run that adds to the job's result. */
  public static StagePlan createStep(List<Long> inputIds) {
    return new StagePlan(Execution.COLLECTIVE, Output.RESULT, inputIds, PackedJson.EMPTY_OBJECT);
  }
}
