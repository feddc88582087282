package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.engine.hierarchy.build.BuiltPart;
import io.deltaspan.engine.hierarchy.build.PartBuilder;
import io.deltaspan.engine.hierarchy.stage.BuildStage.Unit;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.runtime.ValueFetcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The stage that builds all levels above the stored cells. Each group starts when its members'
 * cores exist, which it fetches as values from the nodes that contract them. Where nodes are idle,
 * two of them build a group, and the first to finish serves it. The tasks only write what these
 * values contain (journal/group-dataflow.md).
 */
final class GroupDataflow implements TaskSet, ValueFetcher.Values {
  /** The pieces of a running contraction start before further groups. */
  private static final int PIECE_URGENCY = 2;

  private enum Kind {
    /** No bytes, once the core exists. */
    READY,
    /** The encoded {@link BuiltPart}. */
    CORE,
    /** The content of the group's part. */
    PART,
    /** The encoded sizes of the group and of all groups below it. */
    SIZES
  }

  /** The copies of a value are equal, and differ only in their owners. */
  private record Key(Kind kind, int copy, Unit group) {
    private static final List<Kind> KINDS = List.of(Kind.values());

    long pack() {
      long code = (long) KINDS.indexOf(kind) << 16 | (long) copy << 8 | group.level();
      return code << Integer.SIZE | group.index();
    }

    static Key unpack(long key) {
      int code = (int) (key >>> Integer.SIZE);
      return new Key(KINDS.get(code >>> 16), code >>> 8 & 0xff, new Unit(code & 0xff, (int) key));
    }
  }

  private record StoredGroup(byte[] content, byte[] size) {}

  /** The contraction of one group on this node. */
  private static final class Build {
    final CompletableFuture<byte[]> core = new CompletableFuture<>();
    final CompletableFuture<StoredGroup> part = new CompletableFuture<>();
  }

  private final StageNode node;
  private final BuildStage stage;
  private final BuildPlanner planner;
  private final BuildInputs inputs;
  private final IndexCache cache;
  private final StageParts parts;
  private final GroupHomes homes;
  private final ValueFetcher fetcher;

  /** The unit of each task. One more task writes the summary. */
  private final List<Unit> units = new ArrayList<>();

  private final Map<Unit, Build> builds = new ConcurrentHashMap<>();
  private final Map<Unit, CompletableFuture<byte[]>> subtreeSizes = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<byte[]>> taskInputs = new ConcurrentHashMap<>();
  private volatile boolean closed;

  GroupDataflow(
      StageNode node,
      BuildStage stage,
      BuildPlanner planner,
      BuildInputs inputs,
      IndexCache cache) {
    this.node = node;
    this.stage = stage;
    this.planner = planner;
    this.inputs = inputs;
    this.cache = cache;
    parts = new StageParts(stage, inputs);
    homes = new GroupHomes(node, stage, planner.countNodes());
    fetcher = new ValueFetcher(node, this);
    IntStream.rangeClosed(1, stage.lastLevel())
        .forEach(level -> units.addAll(stage.listUnits(level)));
  }

  @Override
  public List<Task> listTasks() {
    List<Task> tasks = new ArrayList<>();
    for (Unit unit : units) {
      tasks.add(
          new Task(homes.listHomeCells(findGroup(unit))[0], stage.streamParts(unit).toArray(), 1));
    }
    // The summary waits for all groups. At that cost, no task leaves its home for the balance.
    tasks.add(Task.forPart(stage.cellCount(), (long) units.size() * stage.threadCount()));
    return tasks;
  }

  /** Returns {@code unit}, or the top group whose stripes it stands for. */
  private Unit findGroup(Unit unit) {
    return new Unit(Math.min(unit.level(), stage.levels().size()), unit.index());
  }

  /** As in {@link BuildTasks}. */
  @Override
  public boolean allowsIdleWork() {
    return !inputs.isDerived();
  }

  @Override
  public long estimateMemoryBytes(int taskIndex) {
    return 0;
  }

  @Override
  public CompletableFuture<?> prepareTask(int taskIndex) {
    return fetchTaskInput(taskIndex);
  }

  private CompletableFuture<byte[]> fetchTaskInput(int taskIndex) {
    return taskInputs.computeIfAbsent(
        taskIndex,
        _ -> {
          if (taskIndex == units.size()) {
            return fetchSizes(stage.listUnits(stage.levels().size()));
          }
          Unit group = findGroup(units.get(taskIndex));
          return group.equals(units.get(taskIndex))
              ? fetchFirstCopy(Kind.PART, group)
              : fetchCore(group);
        });
  }

  /** An idle node takes a waiting task, and need not receive its input once it has returned it. */
  @Override
  public void releaseTask(int taskIndex) {
    CompletableFuture<byte[]> input = taskInputs.get(taskIndex);
    if (input != null && input.cancel(false)) {
      taskInputs.remove(taskIndex, input);
    }
  }

  @Override
  public void runTask(int taskIndex, TaskContext context) {
    byte[] input = Futures.awaitResult(fetchTaskInput(taskIndex));
    if (taskIndex == units.size()) {
      context.writePart(
          stage.cellCount(), parts.encodeSummary(BuildTasks.decodeSizes(List.of(input))));
      return;
    }
    Unit unit = units.get(taskIndex);
    if (unit.level() > stage.levels().size()) {
      parts.writeStripes(context::writePart, unit, input);
    } else {
      context.writePart(stage.findPart(unit.level(), unit.index()), input);
    }
  }

  private CompletableFuture<byte[]> fetchValue(Kind kind, int copy, Unit group) {
    return fetcher.fetchValue(new Key(kind, copy, group).pack());
  }

  private CompletableFuture<byte[]> fetchFirstCopy(Kind kind, Unit group) {
    return raceCopies(group, copy -> fetchValue(kind, copy, group));
  }

  /** Copies often end together, so only the first that is ready sends its core. */
  private CompletableFuture<byte[]> fetchCore(Unit group) {
    if (homes.listHomeCells(group).length == 1) {
      return fetchValue(Kind.CORE, 0, group);
    }
    return raceCopies(
            group, copy -> Futures.mapResult(fetchValue(Kind.READY, copy, group), _ -> copy))
        .thenCompose(copy -> fetchValue(Kind.CORE, copy, group));
  }

  /** Returns the first outcome of any copy of {@code group}, and cancels the others. */
  private <T> CompletableFuture<T> raceCopies(
      Unit group, IntFunction<CompletableFuture<T>> starter) {
    CompletableFuture<T> first = new CompletableFuture<>();
    for (int copy = 0; copy < homes.listHomeCells(group).length; copy++) {
      CompletableFuture<T> future = starter.apply(copy);
      forwardOutcome(future, first);
      var _ = first.whenComplete((_, _) -> future.cancel(false));
    }
    return first;
  }

  private static <T> void forwardOutcome(CompletableFuture<T> source, CompletableFuture<T> target) {
    var _ =
        source.handle(
            (value, failure) ->
                failure == null ? target.complete(value) : target.completeExceptionally(failure));
  }

  private CompletableFuture<byte[]> fetchSizes(List<Unit> groups) {
    return Futures.mapResult(
        Futures.collectResults(
            groups.stream().map(group -> fetchFirstCopy(Kind.SIZES, group)).toList()),
        BuildTasks::mergeSizes);
  }

  @Override
  public int[] listOwnerIds(long packedKey) {
    Key key = Key.unpack(packedKey);
    return node.listReplicaNodeIds(homes.listHomeCells(key.group)[key.copy]);
  }

  @Override
  public boolean isLarge(long packedKey) {
    Kind kind = Key.unpack(packedKey).kind;
    return kind == Kind.CORE || kind == Kind.PART;
  }

  @Override
  public CompletableFuture<byte[]> computeValue(long packedKey) {
    if (closed) {
      return CompletableFuture.failedFuture(describeEnd());
    }
    Key key = Key.unpack(packedKey);
    Build build = startBuild(key.group);
    return switch (key.kind) {
      case READY -> build.core.thenApply(_ -> new byte[0]);
      case CORE -> build.core;
      case PART -> build.part.thenApply(StoredGroup::content);
      case SIZES -> collectSizes(key.group, build);
    };
  }

  private CompletableFuture<byte[]> collectSizes(Unit group, Build build) {
    CompletableFuture<byte[]> sizes = new CompletableFuture<>();
    CompletableFuture<byte[]> earlier = subtreeSizes.putIfAbsent(group, sizes);
    if (earlier != null) {
      return earlier;
    }
    forwardOutcome(
        fetchSizes(group.level() == 1 ? List.of() : listMembers(group))
            .thenCombine(
                build.part, (below, own) -> BuildTasks.mergeSizes(List.of(below, own.size))),
        sizes);
    return sizes;
  }

  private List<Unit> listMembers(Unit group) {
    return stage
        .streamMembers(group.level(), group.index())
        .mapToObj(member -> new Unit(group.level() - 1, member))
        .toList();
  }

  private Build startBuild(Unit group) {
    Build build = new Build();
    Build earlier = builds.putIfAbsent(group, build);
    if (earlier != null) {
      return earlier;
    }
    long startNanos = System.nanoTime();
    forwardOutcome(
        Futures.collectResults(listMembers(group).stream().map(this::fetchMember).toList())
            .thenCompose(
                members -> {
                  node.recordPhase("members level " + group.level(), startNanos);
                  return node.submitWork(
                      LevelPlanner.BYTES_PER_GROUP_ARC * stage.getGroupArcCount(group),
                      () -> buildGroup(group, members, build.core::complete));
                }),
        build.part);
    var _ =
        build.part.exceptionally(
            failure -> {
              build.core.completeExceptionally(failure);
              return null;
            });
    return build;
  }

  /** A fetched core is decoded later, within the reservation of its group. */
  private CompletableFuture<Supplier<BuiltPart>> fetchMember(Unit member) {
    return member.level() == 0
        ? parts.readCore(member).thenApply(core -> () -> core)
        : fetchCore(member).thenApply(content -> () -> BuiltPart.decode(content));
  }

  private StoredGroup buildGroup(
      Unit group, List<Supplier<BuiltPart>> members, Consumer<byte[]> coreListener) {
    long startNanos = System.nanoTime();
    int groupCount = stage.getGroups(group.level()).countGroups();
    PartBuilder builder =
        new PartBuilder(
            inputs.layout(),
            this::checkClosed,
            piece -> {
              var _ =
                  node.submitWork(
                      PIECE_URGENCY,
                      0,
                      () -> {
                        piece.run();
                        return true;
                      });
            },
            Math.clamp(planner.workerCount() / groupCount, 1, stage.threadCount()));
    PartBuilder.Output output =
        parts.buildGroup(
            builder,
            group,
            members.stream().map(Supplier::get).toList(),
            core -> {
              coreListener.accept(parts.encodeCore(core));
              node.recordPhase("core level " + group.level(), startNanos);
            });
    output.cacheWriter().accept(cache);
    node.recordPhase("part level " + group.level(), startNanos);
    ByteWriter size = new ByteWriter();
    output.size().write(size);
    return new StoredGroup(output.content(), size.toByteArray());
  }

  private void checkClosed() {
    node.yieldThread();
    if (closed) {
      throw describeEnd();
    }
  }

  private static DeltaspanException describeEnd() {
    return new DeltaspanException(ErrorCode.UNAVAILABLE, "the stage has ended");
  }

  @Override
  public CompletableFuture<byte[]> handleRequest(byte[] request) {
    return fetcher.handleRequest(request);
  }

  @Override
  public void close() {
    closed = true;
    fetcher.close();
    builds.clear();
    subtreeSizes.clear();
    taskInputs.clear();
  }

  @Override
  public byte[] readTotals(int partIndex, byte[] content) {
    return BuildTasks.readSize(stage, partIndex, content);
  }

  @Override
  public byte[] addTotals(List<byte[]> operands) {
    return BuildTasks.mergeSizes(operands);
  }
}
