package io.deltaspan.jobs.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.DiskStatus;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.ReplicaHealth;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.UploadStore;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UploadServiceTest {
  private static final int NODE_TOTAL = 4;

  @TempDir Path directory;
  private final MemoryNetwork network = new MemoryNetwork();
  private final List<UploadService> services = new ArrayList<>();
  private final List<String> incarnations = new ArrayList<>();
  private final byte[] content = new byte[5_000_000];
  private List<String> currentHolders = List.of();
  private long headroomBytes = 1 << 30;

  @org.junit.jupiter.api.BeforeEach
  void startServices() {
    new SplittableRandom(1).nextBytes(content);
    for (int id = 0; id < NODE_TOTAL; id++) {
      RpcEndpoint endpoint = network.openEndpoint("node" + id);
      incarnations.add(endpoint.getIncarnation());
      services.add(
          new UploadService(
              new UploadStore(directory.resolve("" + id)), endpoint, _ -> currentHolders));
    }
  }

  /** Nodes 0 and 1 share a machine. */
  private StorageNode describeNode(int id) {
    return new StorageNode(
        id, "machine" + Math.max(1, id), "zone", "node" + id, 0, incarnations.get(id));
  }

  private UploadedChunk upload(
      int maxCopyCount, NodeRecord.State ownState, List<Integer> excludedIds) {
    List<NodeRecord> nodes =
        IntStream.range(0, NODE_TOTAL)
            .mapToObj(
                id ->
                    new NodeRecord(
                        describeNode(id),
                        id == 0 ? ownState : NodeRecord.State.UP,
                        "",
                        1,
                        1,
                        1,
                        ""))
            .toList();
    ClusterView view =
        new ClusterView(
            nodes,
            excludedIds,
            Map.of(),
            List.of(),
            "",
            3,
            new ReplicaHealth(0, 0, 0),
            new DiskStatus(1 << 30, headroomBytes, "delete job-1"),
            null,
            null);
    return services
        .getFirst()
        .acceptUpload(new ByteArrayInputStream(content), maxCopyCount, 0, () -> view);
  }

  private byte[] readOnNode1(UploadedChunk chunk, Integer... readableIds) {
    Map<Integer, StorageNode> nodes =
        Stream.of(readableIds).collect(Collectors.toMap(id -> id, this::describeNode));
    byte[] bytes = new byte[content.length];
    services
        .get(1)
        .createContext(new ImportDirectories(List.of()), new int[0], nodes)
        .uploadReader()
        .readFully(chunk, 0, ByteBuffer.wrap(bytes));
    return bytes;
  }

  private static void assertFailsWith(ErrorCode code, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            DeltaspanException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }

  @Test
  void readsTheLastIntactCopy() throws IOException {
    UploadedChunk chunk = upload(Integer.MAX_VALUE, NodeRecord.State.UP, List.of());
    assertThat(chunk.nodeIds()).containsExactlyInAnyOrder(0, 2, 3);
    try (FileChannel file =
        FileChannel.open(
            directory.resolve("0").resolve(chunk.chunkId()), StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(8), 4_500_000);
    }
    Files.delete(directory.resolve("2").resolve(chunk.chunkId()));
    assertThat(readOnNode1(chunk, 0, 1, 2, 3)).isEqualTo(content);
    assertFailsWith(ErrorCode.INPUT_LOST, () -> readOnNode1(chunk, 0, 1, 2));
    network.cutLink("node1", "node3");
    assertFailsWith(ErrorCode.UNAVAILABLE, () -> readOnNode1(chunk, 0, 1, 2, 3));
  }

  @Test
  void readsACopyThatOnlyTheLeaderKnows() {
    UploadedChunk chunk = upload(1, NodeRecord.State.UP, List.of());
    currentHolders = List.of("node0");
    assertThat(readOnNode1(chunk, 1, 2, 3)).isEqualTo(content);
  }

  @Test
  void listsOnlyTheCopiesThatWereMade() {
    assertThat(upload(1, NodeRecord.State.UP, List.of(3)).nodeIds()).containsExactly(0);
    assertThat(upload(3, NodeRecord.State.UP, List.of(3)).nodeIds()).containsExactly(0, 2);
    network.cutLink("node0", "node2");
    assertThat(upload(3, NodeRecord.State.UP, List.of(3)).nodeIds()).containsExactly(0);
  }

  @Test
  void countsNoCopyOnAnotherProcessAtTheAddressOfAHolder() {
    UploadStore otherStore = new UploadStore(directory.resolve("other"));
    var _ = new UploadService(otherStore, network.openEndpoint("node2"), _ -> List.of());
    assertThat(upload(3, NodeRecord.State.UP, List.of(3)).nodeIds()).containsExactly(0);
    assertThat(otherStore.listChunks()).isEmpty();
  }

  @Test
  void refusesAnUploadThatWouldTakeTheRoomForRepair() {
    headroomBytes = content.length - 1;
    assertFailsWith(ErrorCode.BUSY, () -> upload(3, NodeRecord.State.UP, List.of()));
    assertThat(directory.resolve("0")).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({"DRAINING, 3", "DRAINED, 3", "UP, 0"})
  void refusesUploadsToANodeThatLoadsLeaveOut(NodeRecord.State state, int excludedId) {
    assertFailsWith(ErrorCode.UNAVAILABLE, () -> upload(3, state, List.of(excludedId)));
    assertThat(directory.resolve("0")).isEmptyDirectory();
  }
}
