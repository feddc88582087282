package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.Futures;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.TopGraphStripes;
import io.deltaspan.engine.hierarchy.build.BuiltPart;
import io.deltaspan.engine.hierarchy.build.EntryCompiler;
import io.deltaspan.engine.hierarchy.build.GroupMerger;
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
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One run of a task of {@link BuildTasks}. Each group starts as soon as its members' cores exist,
 * while their sweeps are still compiled and written. The cores of shared members are read
 * meanwhile.
 */
final class SubtreeBuilder {
  private static final int MAX_CONCURRENT_READS = 32;

  /**
   * A derived snapshot's index serves few runs. A top graph this small costs them a few percent, on
   * all workers, while the serial end of its contraction would be a third of a what-if's build.
   */
  private static final int VERTICES_PER_ACCEPTED_TOP_EDGE = 200;

  private final StageNode node;
  private final BuildStage stage;
  private final BuildInputs inputs;
  private final TaskContext context;
  private final IndexCache cache;
  private final TaskThreads threads;
  private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS);
  private final SortedMap<Integer, PartSize> sizes = new ConcurrentSkipListMap<>();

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
  }

  void buildParts(BuildTasks.Work work) {
    List<CompletableFuture<?>> steps = new ArrayList<>();
    work.units().forEach(unit -> steps.add(startUnit(unit)));
    cores.clear();
    CompletableFuture<?> all = CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
    threads.runUntil(all);
    var _ = Futures.awaitResult(all);
    if (work.writesSummary()) {
      context.writePart(stage.cellCount(), stage.isLast() ? encodeSummary() : new byte[1]);
    }
  }

  private CompletableFuture<?> startUnit(Unit unit) {
    if (unit.level() > stage.levels().size()) {
      return takeCore(new Unit(unit.level() - 1, unit.index()))
          .thenAcceptAsync(core -> writeStripes(unit, core), threads);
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
    if (core != null) {
      return core;
    }
    int part = stage.findPart(unit.level(), unit.index());
    return startRead(() -> BuiltPart.readPart(inputs.getPrevious(), part, inputs.countWords()));
  }

  private <T> CompletableFuture<T> startRead(Supplier<T> read) {
    return CompletableFuture.supplyAsync(
        () -> {
          readPermits.acquireUninterruptibly();
          try {
            return read.get();
          } finally {
            readPermits.release();
          }
        },
        Thread::startVirtualThread);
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
    int part = stage.findPart(group.level(), group.index());
    int firstMember = stage.getGroups(group.level()).firstMembers()[group.index()];
    int[] firstCells =
        IntStream.rangeClosed(firstMember, firstMember + members.size())
            .map(member -> stage.findFirstCell(group.level() - 1, member))
            .toArray();
    GroupMerger merger = new GroupMerger(group.index(), members, firstCells);
    boolean isDerivedTop =
        inputs.isDerived()
            && group.level() == stage.levels().size()
            && stage.levels().getLast().countGroups() == 1;
    long acceptedEdgeCount =
        isDerivedTop ? inputs.layout().vertexCount() / VERTICES_PER_ACCEPTED_TOP_EDGE : 0;
    storePart(
        createBuilder(group.level()).buildGroup(part, merger, acceptedEdgeCount, coreListener));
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
    sizes.put(output.size().partIndex(), output.size());
  }

  private void writeStripes(Unit unit, BuiltPart top) {
    TopGraphStripes.writeGroup(
        context::writePart,
        stage.findPart(unit.level(), unit.index() * stage.stripeCount()),
        stage.stripeCount(),
        top.beginPart(inputs.layout().directed()).encode());
  }

  private byte[] encodeSummary() {
    PartSize.readAll(new ByteReader(stage.groupSizes()))
        .forEach(size -> sizes.putIfAbsent(size.partIndex(), size));
    if (stage.keepsLevels()) {
      IndexSummary.load(inputs.getPrevious(), stage.cellCount())
          .getUpdate()
          .groupSizes()
          .forEach(size -> sizes.putIfAbsent(size.partIndex(), size));
    }
    List<IndexLevel> levels = new ArrayList<>();
    for (int level = 1; level <= stage.levels().size(); level++) {
      var levelSizes = sizes.subMap(stage.findPart(level, 0), stage.findPart(level + 1, 0));
      levels.add(IndexLevel.fromSizes(stage.getGroups(level), List.copyOf(levelSizes.values())));
    }
    IndexSummary.Update update =
        new IndexSummary.Update(
            stage.stripeCount(),
            stage.pruning(),
            inputs.layout().hubCount(),
            IndexSummary.describeFormat(inputs.layout()),
            List.copyOf(
                sizes.subMap(stage.cellCount(), stage.findPart(levels.size() + 1, 0)).values()));
    return stage.keepsLevels()
        ? IndexSummary.encodeUpdated(
            levels, update, stage.listChanged(0).length, stage.listOpenParts())
        : IndexSummary.encode(levels, update);
  }
}
