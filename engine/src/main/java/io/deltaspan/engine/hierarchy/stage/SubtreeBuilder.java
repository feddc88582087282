package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.common.Futures;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.build.BuiltPart;
import io.deltaspan.engine.hierarchy.build.EntryCompiler;
import io.deltaspan.engine.hierarchy.build.PartBuilder;
import io.deltaspan.engine.hierarchy.stage.BuildStage.Unit;
import io.deltaspan.engine.hierarchy.stage.CellPreparer.PreparedCell;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * One run of a task of {@link BuildTasks}. Each group starts as soon as its members' cores exist,
 * while their sweeps are still compiled and written. The cores of shared members are read
 * meanwhile.
 */
final class SubtreeBuilder {
  private final StageNode node;
  private final BuildStage stage;
  private final BuildInputs inputs;
  private final TaskContext context;
  private final IndexCache cache;
  private final TaskThreads threads;
  private final StageParts parts;
  private final Queue<PartSize> sizes = new ConcurrentLinkedQueue<>();

  /** The cores that this task builds, until the level above takes them. */
  private final Map<Unit, CompletableFuture<BuiltPart>> cores = new HashMap<>();

  SubtreeBuilder(
      StageNode node, BuildStage stage, BuildInputs inputs, TaskContext context, IndexCache cache) {
    this.node = node;
    this.stage = stage;
    this.inputs = inputs;
    this.context = context;
    this.cache = cache;
    threads = new TaskThreads(node);
    parts = new StageParts(stage, inputs);
  }

  void buildParts(BuildTasks.Work work) {
    List<CompletableFuture<?>> steps = new ArrayList<>();
    work.units().forEach(unit -> steps.add(startUnit(unit)));
    cores.clear();
    CompletableFuture<?> all = CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
    threads.runUntil(all);
    var _ = Futures.awaitResult(all);
    if (work.writesSummary()) {
      context.writePart(
          stage.cellCount(), stage.isLast() ? parts.encodeSummary(sizes) : new byte[1]);
    }
  }

  private CompletableFuture<?> startUnit(Unit unit) {
    if (unit.level() > stage.levels().size()) {
      return takeCore(new Unit(unit.level() - 1, unit.index()))
          .thenAcceptAsync(
              core -> parts.writeStripes(context::writePart, unit, parts.encodeCore(core)),
              threads);
    }
    CompletableFuture<BuiltPart> built = new CompletableFuture<>();
    cores.put(unit, built);
    CompletableFuture<?> step =
        unit.level() == 0
            ? CompletableFuture.runAsync(
                () -> traceBuild(0, built, listener -> buildCell(unit.index(), listener)), threads)
            : Futures.collectResults(
                    stage
                        .streamMembers(unit.level(), unit.index())
                        .mapToObj(member -> takeCore(new Unit(unit.level() - 1, member)))
                        .toList())
                .thenAcceptAsync(
                    members ->
                        traceBuild(
                            unit.level(), built, listener -> buildGroup(unit, members, listener)),
                    threads);
    return step.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            built.completeExceptionally(failure);
          }
        });
  }

  /** Adds the times until the core and until the part to the trace. */
  private void traceBuild(
      int level, CompletableFuture<BuiltPart> core, Consumer<Consumer<BuiltPart>> builder) {
    long startNanos = System.nanoTime();
    builder.accept(
        built -> {
          node.recordPhase("core level " + level, startNanos);
          core.complete(built);
        });
    node.recordPhase("part level " + level, startNanos);
  }

  private CompletableFuture<BuiltPart> takeCore(Unit unit) {
    CompletableFuture<BuiltPart> core = cores.remove(unit);
    return core != null ? core : parts.readCore(unit);
  }

  private void buildCell(int cell, Consumer<BuiltPart> coreListener) {
    PreparedCell prepared =
        inputs.prepared() == null
            ? PreparedCell.UNPRUNED
            : PreparedCell.read(inputs.prepared(), Arrays.binarySearch(stage.listChanged(0), cell));
    if (prepared.indexPart() != null) {
      context.writePart(cell, prepared.indexPart());
    } else {
      storePart(
          createBuilder(0)
              .buildCell(
                  inputs.snapshot(), cell, prepared.pruned(), inputs.previous(), coreListener));
    }
  }

  private void buildGroup(Unit group, List<BuiltPart> members, Consumer<BuiltPart> coreListener) {
    storePart(parts.buildGroup(createBuilder(group.level()), group, members, coreListener));
  }

  private PartBuilder createBuilder(int level) {
    return new PartBuilder(
        inputs.layout(), context::checkCancelled, threads, stage.countPieces(level));
  }

  private void storePart(PartBuilder.Output output) {
    context.writePart(output.size().partIndex(), output.content());
    output.cacheWriter().accept(cache);
    if (output.cellProgram() != null && !inputs.isDerived()) {
      EntryCompiler.recordLoad(output.cellProgram(), inputs.layout(), node);
    }
    sizes.add(output.size());
  }
}
