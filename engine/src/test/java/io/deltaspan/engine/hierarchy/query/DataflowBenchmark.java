package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.deltastepping.TestJobs.findAddresses;

import io.deltaspan.common.ByteReader;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.hierarchy.GridGraphs;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.IndexedJobs;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Models a warm run of 500 sources on 400 nodes of two cores (journal/dataflow-tail.md). The real
 * dataflow runs on a small grid with the cells and groups of {@code transport-31}. Each step sleeps
 * for its mean time at full size, and each link for the full-size bytes, both times {@link
 * #DILATION}. An argument is one run, {@code SEED:OPTIONS}. The options {@code immediate}, {@code
 * urgency} and {@code standby} omit those mechanisms, and {@code stall} delays one sweep of the
 * last level.
 */
final class DataflowBenchmark {
  private static final int NODE_COUNT = 400;
  private static final int CELL_COUNT = 9600;
  private static final int SOURCE_COUNT = 500;
  private static final int SIDE = 256;
  private static final int DILATION = 10;
  private static final int[] BLOCK_WIDTHS = {64, 64, 32, 16, 1};
  private static final double ONE_WAY_MILLIS = 1;
  private static final double LINK_BYTES_PER_MILLISECOND = 150_000;
  private static final double STALL_MILLIS = 5000;

  /** The rows that each level passes down, at full size. */
  private static final double[] LEVEL_BYTES = {19e9, 5e9, 2.6e9, 1.5e9, 0.7e9};

  private static final Map<String, Double> STEP_MILLIS =
      Map.of(
          "search top", 278.0,
          "sweep level 4", 97.0,
          "sweep level 3", 43.0,
          "sweep level 2", 37.0,
          "sweep level 1", 37.0,
          "sweep level 0", 80.0);

  private final String options;
  private final IndexSummary summary;
  private final long seed;
  private final double[] speeds = new double[NODE_COUNT];
  private final boolean[] isNamedSlow = new boolean[NODE_COUNT];
  private final AtomicLong[] sendNanos = new AtomicLong[NODE_COUNT];
  private final AtomicLong[] receiveNanos = new AtomicLong[NODE_COUNT];
  private final AtomicLong stallCount = new AtomicLong();
  private final Map<String, Map<Integer, Long>> endNanos = new ConcurrentHashMap<>();
  private final Map<String, Long> counters = new ConcurrentSkipListMap<>();
  private final Map<String, Set<Integer>> peerPairs = new ConcurrentSkipListMap<>();
  private final CompletableFuture<Long> startNanos = new CompletableFuture<>();

  /** 7% of the nodes are named as slow, and another 3% are as slow without being named. */
  private DataflowBenchmark(String options, IndexSummary summary, long seed) {
    this.options = options;
    this.summary = summary;
    this.seed = seed;
    SplittableRandom random = new SplittableRandom(seed);
    for (int id = 0; id < NODE_COUNT; id++) {
      double draw = random.nextDouble();
      speeds[id] = draw < 0.1 ? 0.5 : random.nextDouble(0.85, 1.25);
      isNamedSlow[id] = draw < 0.07;
    }
    Arrays.setAll(sendNanos, _ -> new AtomicLong(System.nanoTime()));
    Arrays.setAll(receiveNanos, _ -> new AtomicLong(System.nanoTime()));
  }

  public static void main(String[] arguments) {
    SplittableRandom random = new SplittableRandom(1);
    TestGraph graph =
        GridGraphs.scaleWeights(GridGraphs.createGrid(SIDE, false, random), 1, random);
    IndexedJobs jobs =
        IndexedJobs.buildLevels(
            graph, SimulatedStage.createGridSnapshot(graph, SIDE, CELL_COUNT), 512, 128, 32, 8);
    IndexSummary summary = IndexSummary.load(jobs.index(), CELL_COUNT);
    System.out.println(summary.levels.stream().map(each -> each.groups().countGroups()).toList());
    long[] sourceIds = graph.drawVertexIds(SOURCE_COUNT, random);
    long[] expected = new SequentialDijkstra(graph).computeDistances(sourceIds[0]);
    IndexedBatchPlan plan =
        jobs.planBatch(findAddresses(jobs.snapshot(), sourceIds), 2 * NODE_COUNT);
    System.arraycopy(BLOCK_WIDTHS, 0, plan.blockWidths(), 0, BLOCK_WIDTHS.length);
    try (SimulatedStage stage = new SimulatedStage(jobs, NODE_COUNT, 1)) {
      for (int round = 0; round < 4; round++) {
        long startNanos = System.nanoTime();
        var _ = stage.runBatch(plan, id -> stage.new Node(id, 1000));
        System.out.printf("without delays: %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
      }
      for (String argument : arguments) {
        DataflowBenchmark run =
            new DataflowBenchmark(argument, summary, Long.parseLong(argument.split(":", -1)[0]));
        SourceBatchOutput output = stage.runBatch(plan, id -> run.new ModelNode(stage, id));
        TestJobs.verifyTotals(graph.weightFormat(), output.sources().getFirst(), expected);
        run.printResults();
      }
    }
  }

  private void printResults() {
    System.out.println("== " + options + " " + counters);
    peerPairs.forEach(
        (kind, pairs) -> {
          int[] counts = new int[NODE_COUNT];
          pairs.forEach(pair -> counts[pair / NODE_COUNT]++);
          IntSummaryStatistics peers = Arrays.stream(counts).summaryStatistics();
          System.out.printf("peers, %s: %.1f (%d); ", kind, peers.getAverage(), peers.getMax());
        });
    System.out.println();
    new ConcurrentSkipListMap<>(endNanos)
        .forEach(
            (name, ends) -> {
              List<Long> sorted = ends.values().stream().sorted().toList();
              System.out.printf(
                  "%-22s median %.2f s, last %.2f s%n",
                  name, toSeconds(sorted.get(sorted.size() / 2)), toSeconds(sorted.getLast()));
            });
  }

  private double toSeconds(long nanos) {
    return (nanos - startNanos.join()) / 1e9 / DILATION;
  }

  private static long toNanos(double millis) {
    return (long) (millis * 1e6 * DILATION);
  }

  private static Executor createDelay(long nanos) {
    return CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS);
  }

  private final class ModelNode extends SimulatedStage.Node {
    ModelNode(SimulatedStage stage, int id) {
      stage.super(id, 2 * DILATION);
    }

    @Override
    CompletableFuture<?> awaitStart() {
      startNanos.complete(System.nanoTime());
      double millis = new SplittableRandom(seed << 16 | id).nextDouble(60, 140) / speeds[id];
      return CompletableFuture.runAsync(() -> {}, createDelay(toNanos(millis)));
    }

    /** A node that is named as slow keeps every second task. */
    @Override
    int findRunnerId(int homeCell) {
      return homeCell % 2 == 0
          ? super.listReplicaNodeIds(homeCell)[0]
          : listReplicaNodeIds(homeCell)[0];
    }

    @Override
    public int countWorkers() {
      return 2 * NODE_COUNT;
    }

    @Override
    public int[] listReplicaNodeIds(int snapshotPart) {
      return sortSlowLast(super.listReplicaNodeIds(snapshotPart));
    }

    @Override
    public int[] listReplicaAndStandbyNodeIds(int snapshotPart, int standbyPart) {
      return options.contains("standby")
          ? listReplicaNodeIds(snapshotPart)
          : sortSlowLast(
              StageNode.insertStandby(
                  super.listReplicaNodeIds(snapshotPart),
                  super.listReplicaNodeIds(standbyPart)[0]));
    }

    @Override
    public int[] sortSlowLast(int[] nodeIds) {
      return IntStream.of(nodeIds)
          .boxed()
          .sorted(Comparator.comparing(nodeId -> isNamedSlow[nodeId]))
          .mapToInt(nodeId -> nodeId)
          .toArray();
    }

    @Override
    public <T> CompletableFuture<T> submitWork(
        int urgency, long memoryBytes, Supplier<T> function) {
      boolean isOmitted =
          options.contains(urgency == TaskExecutor.IMMEDIATE ? "immediate" : "urgency");
      return super.submitWork(isOmitted ? 1 : urgency, memoryBytes, function);
    }

    @Override
    public void recordPhase(String name, long stepStartNanos) {
      boolean isStalled =
          options.contains("stall")
              && name.equals("sweep level 4")
              && stallCount.getAndIncrement() == 0;
      double millis = isStalled ? STALL_MILLIS : STEP_MILLIS.getOrDefault(name, 0.0) / speeds[id];
      long dueNanos = stepStartNanos + toNanos(millis);
      while (dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      if (!isStalled && (millis > 0 || name.contains("level 4"))) {
        endNanos.computeIfAbsent(name, _ -> new ConcurrentHashMap<>()).put(id, System.nanoTime());
      }
      if (millis > 0) {
        counters.merge(name, 1L, Long::sum);
      }
    }

    @Override
    public CompletableFuture<byte[]> callNode(int nodeId, byte[] request, Duration timeout) {
      ByteReader input = new ByteReader(request);
      LevelDataflow.ValueKey key = LevelDataflow.ValueKey.unpack(input.getLong());
      boolean isRows = key.level() >= 0 && key.output() != LevelDataflow.ValueKey.EXIT;
      String kind = isRows ? "rows from " + (key.level() + 1) : "other";
      boolean isHeartbeat = input.getInt() < 0;
      counters.merge(isHeartbeat ? "heartbeats" : "requests", 1L, Long::sum);
      for (String name : List.of(kind, "all")) {
        Set<Integer> pairs = peerPairs.computeIfAbsent(name, _ -> ConcurrentHashMap.newKeySet());
        pairs.add(id * NODE_COUNT + nodeId);
        pairs.add(nodeId * NODE_COUNT + id);
      }
      return CompletableFuture.runAsync(() -> {}, createDelay(toNanos(ONE_WAY_MILLIS)))
          .thenCompose(_ -> super.callNode(nodeId, request, timeout))
          .thenCompose(
              response -> {
                boolean hasRows = isRows && response.length > Long.BYTES;
                double bytes = hasRows ? estimateBytes(key) : 0;
                counters.merge("kB " + kind, (long) bytes / 1000, Long::sum);
                long delayNanos =
                    Math.max(
                        reserveLink(sendNanos[nodeId], bytes / speeds[nodeId]),
                        reserveLink(receiveNanos[id], bytes / speeds[id]));
                return CompletableFuture.supplyAsync(
                    () -> response, createDelay(delayNanos + toNanos(ONE_WAY_MILLIS)));
              });
    }

    /** The stored columns count as nothing. */
    private double estimateBytes(LevelDataflow.ValueKey key) {
      int level = key.level();
      int memberCount =
          level == 0 ? CELL_COUNT : summary.levels.get(level - 1).groups().countGroups();
      if (level < summary.levels.size()) {
        int[] firstMembers = summary.levels.get(level).groups().firstMembers();
        if (firstMembers[key.group()] + key.output() == firstMembers[key.group() + 1]) {
          return 0;
        }
      }
      return LEVEL_BYTES[level] / memberCount * BLOCK_WIDTHS[level] / SOURCE_COUNT;
    }

    /** Returns the delay until {@code bytes} have passed a link after its earlier ones. */
    private static long reserveLink(AtomicLong freeNanos, double bytes) {
      long nowNanos = System.nanoTime();
      long durationNanos = toNanos(bytes / LINK_BYTES_PER_MILLISECOND);
      return bytes == 0
          ? 0
          : freeNanos.updateAndGet(nanos -> Math.max(nanos, nowNanos) + durationNanos) - nowNanos;
    }
  }
}
