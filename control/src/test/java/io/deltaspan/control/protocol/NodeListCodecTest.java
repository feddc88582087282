package io.deltaspan.control.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.storage.StorageNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeListCodecTest {
  private static final List<NodeRecord.State> STATES = List.of(NodeRecord.State.values());

  private final SplittableRandom random = new SplittableRandom(3);

  private NodeRecord createRecord(int id) {
    String host = "10.0.%d.%d".formatted(id / 250, id % 250);
    return new NodeRecord(
        new StorageNode(
            id,
            "mächine-" + id,
            id % 2 == 0 ? null : "zone-" + id % 3,
            host + ":7400",
            500L << 30,
            new UUID(random.nextLong(), random.nextLong()).toString()),
        STATES.get(id % STATES.size()),
        host + ":7401",
        1 + id % 4,
        6L << 30,
        random.nextInt(1 << 22),
        "/var/lib/deltaspan",
        random.nextInt(25, 101));
  }

  @Test
  void decodesEachOfSuccessiveLists() {
    List<NodeRecord> all = IntStream.rangeClosed(1, 1000).mapToObj(this::createRecord).toList();
    for (List<NodeRecord> records : List.of(all, all, all.subList(1, 9), all.subList(0, 0), all)) {
      byte[] content = NodeListCodec.encodeRecords(records);
      assertThat(content.length).isLessThan(64 << 10);
      assertThat(NodeListCodec.decodeRecords(content)).isEqualTo(records);
      List<StorageNode> nodes = records.stream().map(NodeRecord::node).toList();
      assertThat(NodeListCodec.decodeNodes(NodeListCodec.encodeNodes(nodes))).isEqualTo(nodes);
    }
  }
}
