package io.deltaspan.control.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedContentTest {
  private static final int CLUSTER_SIZE = 200;
  private static final int MAX_CACHED_BYTES = 500_000;

  private final MemoryNetwork network = new MemoryNetwork();
  private final List<String> addresses =
      IntStream.range(0, CLUSTER_SIZE).mapToObj(index -> "node-" + index).toList();
  private final List<RpcEndpoint> endpoints =
      addresses.stream().map(network::openEndpoint).toList();
  private final List<SharedContent> nodes =
      endpoints.stream()
          .map(endpoint -> new SharedContent(endpoint, Duration.ofSeconds(30), MAX_CACHED_BYTES))
          .toList();
  private final Map<String, Integer> fetchCounts = new ConcurrentHashMap<>();
  private final byte[] content = new byte[100_000];

  @Test
  void servesEachNodeOnceThroughATree() {
    SharedContent.Reference reference = publishContent();
    fetchContent(reference, 0);
    assertThat(fetchCounts.values()).allMatch(count -> count <= 64);
    assertThat(fetchCounts.values().stream().mapToInt(Integer::intValue).sum())
        .isEqualTo(CLUSTER_SIZE - 1);

    fetchCounts.clear();
    fetchContent(reference, 0);
    assertThat(fetchCounts).isEmpty();
  }

  @Test
  void bypassesADeadParent() {
    endpoints.getFirst().close();
    fetchContent(publishContent(), 1);
    assertThat(fetchCounts).containsKey(addresses.getFirst());
  }

  @ParameterizedTest
  @CsvSource({"10000, 32", "100000, 5", "600000, 3"})
  void boundsTheCachesOfPublisherAndRecipient(int contentBytes, int expectedEntryCount) {
    List<SharedContent.Reference> references = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      byte[] stage = new byte[contentBytes];
      stage[0] = (byte) index;
      references.add(nodes.getFirst().publishContent(stage, CLUSTER_SIZE));
      assertThat(nodes.get(1).getContent(references.getLast(), addresses.subList(0, 1)))
          .isEqualTo(stage);
    }

    // A miss adds an entry, so the cached contents are read first.
    for (SharedContent node : nodes.subList(0, 2)) {
      for (SharedContent.Reference cached : references.reversed().subList(0, expectedEntryCount)) {
        assertThat(node.getContent(cached, List.of())).hasSize(contentBytes);
      }
      SharedContent.Reference evicted = references.reversed().get(expectedEntryCount);
      assertThatThrownBy(() -> node.getContent(evicted, List.of())).hasMessageContaining("evicted");
    }
  }

  private SharedContent.Reference publishContent() {
    new SplittableRandom(1).nextBytes(content);
    network.setDeliveryHook((address, _) -> fetchCounts.merge(address, 1, Integer::sum));
    return nodes.get(3).publishContent(content, CLUSTER_SIZE);
  }

  private void fetchContent(SharedContent.Reference reference, int firstIndex) {
    IntStream.range(firstIndex, CLUSTER_SIZE)
        .parallel()
        .forEach(
            index ->
                assertThat(
                        nodes
                            .get(index)
                            .getContent(reference, nodes.get(3).listSources(addresses, index)))
                    .isEqualTo(content));
  }
}
