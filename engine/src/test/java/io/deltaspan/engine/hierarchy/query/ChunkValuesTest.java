package io.deltaspan.engine.hierarchy.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.PartBroadcast;
import io.deltaspan.engine.hierarchy.query.LevelDataflow.ValueKey;
import io.deltaspan.format.Part;
import io.deltaspan.runtime.ResponseDelays;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.ValueFetcher;
import io.deltaspan.testing.MemoryArtifact;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkValuesTest {
  private final MemoryArtifact parts = new MemoryArtifact();
  private final List<Node> nodes = new ArrayList<>();
  private final Set<Integer> lostIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong maxResponseBytes = new AtomicLong();
  private final byte[] content = createPart();

  private final class Node implements StageNode, ValueFetcher.Values {
    final int id;
    final ValueFetcher fetcher = new ValueFetcher(this, this);
    final ChunkValues chunks;
    final Set<Integer> calleeIds = ConcurrentHashMap.newKeySet();
    final AtomicLong sentBytes = new AtomicLong();
    private final ResponseDelays delays = new ResponseDelays();

    Node(int id, int receiverCount) {
      this.id = id;
      chunks =
          new ChunkValues(
              ChunkValues.CORE_LEVEL,
              id,
              parts,
              fetcher,
              _ -> IntStream.range(0, receiverCount).toArray());
    }

    @Override
    public int[] listOwnerIds(long key) {
      return chunks.listOwnerIds(ValueKey.unpack(key));
    }

    @Override
    public CompletableFuture<byte[]> computeValue(long key) {
      return chunks.computeValue(ValueKey.unpack(key));
    }

    @Override
    public CompletableFuture<byte[]> callNode(int calleeId, byte[] request, Duration timeout) {
      if (lostIds.contains(calleeId)) {
        return CompletableFuture.failedFuture(new IOException("node " + calleeId + " is lost"));
      }
      calleeIds.add(calleeId);
      Node callee = nodes.get(calleeId);
      return callee
          .fetcher
          .handleRequest(request)
          .thenApply(
              response -> {
                callee.sentBytes.addAndGet(response.length);
                maxResponseBytes.accumulateAndGet(response.length, Math::max);
                return response;
              });
    }

    /** No node becomes late on a loaded host. */
    @Override
    public int getTimeoutScale() {
      return 1000;
    }

    @Override
    public int getNodeId() {
      return id;
    }

    @Override
    public long getStageId() {
      return 1;
    }

    @Override
    public int[] listNodeIds() {
      return IntStream.range(0, nodes.size()).toArray();
    }

    @Override
    public int[] listReplicaNodeIds(int snapshotPart) {
      throw new UnsupportedOperationException();
    }

    @Override
    public ResponseDelays getResponseDelays() {
      return delays;
    }

    @Override
    public <T> CompletableFuture<T> submitWork(long memoryBytes, Supplier<T> function) {
      throw new UnsupportedOperationException();
    }
  }

  private static byte[] createPart() {
    byte[] section = new byte[31 * PartBroadcast.CHUNK_BYTES];
    new SplittableRandom(1).nextBytes(section);
    Part.Writer writer = new Part.Writer();
    writer.openSection("graph").putBytes(section, 0, section.length);
    return writer.encode();
  }

  private void startNodes(int nodeCount, int receiverCount) {
    parts.writePart(0, content);
    IntStream.range(0, nodeCount).forEach(id -> nodes.add(new Node(id, receiverCount)));
  }

  private void verifyRead(Node node) {
    assertThat(Arrays.equals(node.chunks.getBroadcast().readSections(0, _ -> true), content))
        .isTrue();
  }

  @AfterEach
  void closeNodes() {
    nodes.forEach(node -> node.fetcher.close());
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 2", "32, 7", "250, 12"})
  void readsEachChunkOnceAndRelaysItOverFewLinks(int receiverCount, int maxCalleeCount) {
    startNodes(receiverCount, receiverCount);

    nodes.forEach(this::verifyRead);

    assertThat(parts.takeReadBytes().get(0)).isEqualTo(content.length);
    assertThat(maxResponseBytes.get()).isLessThanOrEqualTo(128 << 10);
    for (Node node : nodes) {
      assertThat(node.calleeIds).hasSizeLessThanOrEqualTo(maxCalleeCount);
      assertThat(node.sentBytes.get()).isLessThan(2L * content.length);
    }
  }

  @Test
  void involvesOnlyTheRootsIfTheFirstReceiversRead() {
    startNodes(250, 250);

    nodes.subList(0, 8).forEach(this::verifyRead);

    assertThat(nodes.stream().flatMap(node -> node.calleeIds.stream())).allMatch(id -> id < 16);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "9, 2", "23, 3", "37, 4"})
  void servesReceiversAndOtherNodesWhileHalfOfTheNodesAreLost(int receiverCount, long seed) {
    startNodes(40, receiverCount);
    SplittableRandom random = new SplittableRandom(seed);
    IntStream.range(0, 40).filter(_ -> random.nextBoolean()).forEach(lostIds::add);

    nodes.stream().filter(node -> !lostIds.contains(node.id)).forEach(this::verifyRead);
  }
}
