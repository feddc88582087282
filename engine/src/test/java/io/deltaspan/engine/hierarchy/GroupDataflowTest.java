package io.deltaspan.engine.hierarchy;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.hierarchy.PrunedShapesTest.Variant;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.testing.TestGraph;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Refreshes an index of several levels on many nodes, of which some are lost or stalled. */
@Timeout(300)
class GroupDataflowTest {
  private static final int NODE_COUNT = 48;
  private static final long BUDGET_BYTES = 1_500_000;

  /** No node is late in these tests, however busy their host is. */
  private static final int TIMEOUT_SCALE = 1000;

  /** Returns the result that replaces a call of a {@link StageNode}, or null to pass it on. */
  @FunctionalInterface
  private interface Interceptor {
    CompletableFuture<?> interceptCall(int nodeId, String methodName, Object[] arguments);
  }

  /** An index, and a snapshot in which every cell differs from that of the index. */
  private record Night(IndexedJobs base, TestGraph graph, TestSnapshot snapshot) {
    static Night create(Variant variant) {
      SplittableRandom random = new SplittableRandom(variant.name().hashCode());
      TestGraph original = PrunedShapesTest.generateGraph("transport", 13, variant);
      ChangingGraph changing =
          new ChangingGraph(
              original, TestJobs.partitionGraph(original, new PartitionOptions(0, 60)));
      IndexedJobs base =
          IndexedJobs.buildIndex(original, changing.deriveSnapshot(), NODE_COUNT, BUDGET_BYTES);
      for (int cell = 0; cell < base.snapshot().layout().countCells(); cell++) {
        int[] rows = changing.listRows(cell);
        changing.closeRow(rows[random.nextInt(rows.length)]);
      }
      return new Night(base, changing.buildOpenGraph(), changing.deriveSnapshot());
    }

    IndexedJobs refreshIndex(Interceptor interceptor) {
      TestBuild build = new TestBuild(snapshot, NODE_COUNT, BUDGET_BYTES);
      build.nodeDecorator = node -> interceptCalls(node, interceptor);
      IndexedJobs jobs = build.deriveIndex(graph, base);
      assertThat(jobs.countLevels()).isGreaterThan(1);
      assertThat(build.stages).hasSize(2);
      return jobs;
    }
  }

  private static StageNode interceptCalls(StageNode node, Interceptor interceptor) {
    return (StageNode)
        Proxy.newProxyInstance(
            StageNode.class.getClassLoader(),
            new Class<?>[] {StageNode.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getTimeoutScale")) {
                return TIMEOUT_SCALE;
              }
              Object result =
                  interceptor.interceptCall(node.getNodeId(), method.getName(), arguments);
              return result != null ? result : method.invoke(node, arguments);
            });
  }

  @ParameterizedTest
  @EnumSource(Variant.class)
  void matchesDijkstraAndBuildsAGroupAtMostTwice(Variant variant) {
    Night night = Night.create(variant);
    Map<Object, Integer> phaseCounts = new ConcurrentHashMap<>();
    IndexedJobs jobs =
        night.refreshIndex(
            (_, methodName, arguments) -> {
              if (methodName.equals("recordPhase")) {
                phaseCounts.merge(arguments[0], 1, Integer::sum);
              }
              return null;
            });
    jobs.verifyBatch(night.graph.drawVertexIds(5, new SplittableRandom(1)), 2, 1, false);
    List<IndexLevel> levels =
        IndexSummary.load(jobs.index(), night.snapshot.layout().countCells()).levels;
    for (int level = 1; level <= levels.size(); level++) {
      int groupCount = levels.get(level - 1).groups().countGroups();
      assertThat(phaseCounts.get("core level " + level))
          .isBetween(groupCount, level == 1 ? groupCount : 2 * groupCount);
    }
  }

  @Test
  void writesTheSameBytesWithoutTheValuesOfLostNodes() {
    Night night = Night.create(Variant.ONE_WAY);
    IndexedJobs expected = night.refreshIndex((_, _, _) -> null);
    // The last set has all owners of some groups.
    for (int period : new int[] {7, 2, 1}) {
      Set<Object> calledIds = ConcurrentHashMap.newKeySet();
      IndexedJobs jobs =
          night.refreshIndex(
              (_, methodName, arguments) -> {
                if (!methodName.startsWith("callNode") || (int) arguments[0] % period != 0) {
                  return null;
                }
                calledIds.add(arguments[0]);
                return CompletableFuture.failedFuture(
                    new DeltaspanException(ErrorCode.UNAVAILABLE, "the node is lost"));
              });
      assertThat(calledIds).isNotEmpty();
      assertEqualParts(jobs, expected);
    }
  }

  /** The node that is first to have the members of the top group never contracts it. */
  @Test
  void takesTheHighestGroupFromItsDuplicate() {
    Night night = Night.create(Variant.UNDIRECTED);
    IndexedJobs expected = night.refreshIndex((_, _, _) -> null);
    String topPhase = "members level " + expected.countLevels();
    AtomicInteger stalledId = new AtomicInteger(-1);
    ThreadLocal<Boolean> submitsTopGroup = ThreadLocal.withInitial(() -> false);
    IndexedJobs jobs =
        night.refreshIndex(
            (nodeId, methodName, arguments) -> {
              if (methodName.equals("recordPhase") && arguments[0].equals(topPhase)) {
                submitsTopGroup.set(stalledId.compareAndSet(-1, nodeId));
              } else if (methodName.equals("submitWork") && submitsTopGroup.get()) {
                submitsTopGroup.remove();
                return new CompletableFuture<>();
              }
              return null;
            });
    assertThat(stalledId.get()).isNotNegative();
    assertEqualParts(jobs, expected);
  }

  private static void assertEqualParts(IndexedJobs actual, IndexedJobs expected) {
    assertThat(actual.index().listPartIds()).isEqualTo(expected.index().listPartIds());
    for (int part : expected.index().listPartIds()) {
      assertThat(actual.index().readPart(part)).isEqualTo(expected.index().readPart(part));
    }
  }
}
