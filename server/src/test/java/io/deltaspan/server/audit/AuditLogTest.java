package io.deltaspan.server.audit;

import static io.deltaspan.server.audit.AuditFilesTest.createEvent;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.AuditEvent;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.repair.AuditCopies;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AuditLogTest {
  private record Node(NodeRecord record, RpcEndpoint endpoint, AuditFiles files, AuditLog log) {}

  /** Unlike a temporary directory, it is not deleted while a closed log ends its last append. */
  private final Path directory = Path.of("target", "audit-logs");

  private final MemoryNetwork network = new MemoryNetwork();
  private final Map<Integer, Node> nodes = new ConcurrentSkipListMap<>();
  private int nextNodeId;

  @AfterEach
  void stopNodes() {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
  }

  @Test
  void keepsAllEventsWhileEveryMachineIsReplacedInTurn() {
    IntStream.range(0, 5).forEach(this::startNode);
    // The repair of these takes two batches.
    List<AuditEvent> expected =
        IntStream.range(0, 1100).mapToObj(AuditFilesTest::createEvent).toList();
    expected.forEach(nodes.get(3).log()::recordEvent);
    waitUntilStored(expected, 3, 4, 0);

    List.of(3, 4).forEach(this::stopNode);
    waitUntilStored(expected, 0, 1, 2);
    List.of(3, 4).forEach(this::startNode);
    waitUntilStored(expected, 3, 4);
    List.of(0, 1, 2).forEach(this::stopNode);
    assertThat(nodes.get(4).log().listEvents(listRecords(), new AuditLog.Query(0, null, 2000)))
        .isEqualTo(expected);
  }

  @Test
  void hasCopiedTheEventsOfDrainingMachinesWhenTheRepairReturns() {
    IntStream.range(0, 6).forEach(this::startNode);
    repairCopies(List.of(0, 1, 2, 3, 4, 5));
    List<AuditEvent> expected = List.of(createEvent(0));
    nodes.get(0).log().recordEvent(expected.getFirst());

    repairCopies(List.of(3, 4, 5));

    assertThat(List.of(3, 4, 5))
        .allSatisfy(index -> assertThat(listEvents(index)).isEqualTo(expected));
  }

  @Test
  void storesAnEventOnceAlthoughAllItsHoldersSendIt() {
    IntStream.range(0, 4).forEach(this::startNode);
    repairCopies(List.of(0, 1, 2));
    List<AuditEvent> expected =
        IntStream.range(0, 1100).mapToObj(AuditFilesTest::createEvent).toList();
    expected.forEach(nodes.get(0).log()::recordEvent);
    waitUntil(
        "three nodes have the events",
        () -> IntStream.range(0, 3).allMatch(index -> listEvents(index).equals(expected)));

    repairCopies(List.of(1, 2, 3));

    assertThat(listEntries(nodes.get(3).files())).hasSameSizeAs(expected);
  }

  @Test
  void passesOverANodeThatCanNeitherReadNorWriteItsFile() throws IOException {
    IntStream.range(0, 4).forEach(this::startNode);
    // Not even root can read or write a directory.
    Files.createDirectory(nodes.get(1).files().directory().resolve("audit.jsonl"));
    List<AuditEvent> expected = List.of(createEvent(0));
    nodes.get(0).log().recordEvent(expected.getFirst());

    repairCopies(List.of(0, 1, 2, 3));

    assertThat(List.of(0, 2, 3))
        .allSatisfy(index -> assertThat(listEvents(index)).isEqualTo(expected));
  }

  @Test
  void storesTheCopiesOfAnEventInDistinctZones() {
    List<StorageNode> machines =
        IntStream.range(0, 6)
            .mapToObj(index -> new StorageNode(index, "m" + index, "zone" + index / 2, "", 0, ""))
            .toList();
    assertThat(MachineRing.create(machines).listReplicaNodes("m2"))
        .extracting(StorageNode::machine)
        .containsExactly("m2", "m4", "m0");
  }

  @Test
  void replacesADamagedLine() throws IOException {
    IntStream.range(0, 3).forEach(this::startNode);
    List<AuditEvent> expected = List.of(createEvent(0));
    nodes.get(0).log().recordEvent(expected.getFirst());
    waitUntilStored(expected, 0, 1, 2);
    Path file = nodes.get(1).files().directory().resolve("audit.jsonl");
    Files.writeString(file, Files.readString(file).replace("ada", "eda"));
    waitUntilStored(expected, 1);
  }

  @Test
  void sendsOnlyTheMissingEntriesThatTheLimitOfSizeHasNotDropped() throws IOException {
    AuditFiles source = createFiles(1 << 20);
    AuditFiles small = createFiles(1000);
    AuditFiles partial = createFiles(1 << 20);
    for (int index = 0; index < 30; index++) {
      List<AuditFiles.Entry> entries =
          List.of(new AuditFiles.Entry("machine0", createEvent(index)));
      source.appendEntries(entries);
      small.appendEntries(entries);
      partial.appendEntries(entries.subList(0, index % 2));
    }
    List<AuditFiles.Entry> retained = listEntries(small);
    assertThat(retained).hasSizeLessThan(30);
    List<AuditFiles> files = List.of(source, small, partial);
    List<AuditRepairer> repairers = new ArrayList<>();
    List<NodeRecord> records = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      RpcEndpoint endpoint = network.openEndpoint("node" + index + ":1");
      repairers.add(new AuditRepairer(files.get(index), endpoint, Runnable::run, Duration.ZERO));
      records.add(createRecord(index, endpoint));
    }

    repairers
        .getFirst()
        .repairCopies(MachineRing.create(records.stream().map(NodeRecord::node).toList()));
    assertThat(listEntries(small)).isEqualTo(retained);
    assertThat(listEntries(partial)).containsExactlyInAnyOrderElementsOf(listEntries(source));
  }

  private AuditFiles createFiles(long maxFileBytes) {
    try {
      return new AuditFiles(
          Files.createTempDirectory(Files.createDirectories(directory), "node"), maxFileBytes);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private NodeRecord createRecord(int index, RpcEndpoint endpoint) {
    StorageNode node =
        new StorageNode(
            nextNodeId++,
            "machine" + index,
            null,
            endpoint.getAddress(),
            0,
            endpoint.getIncarnation());
    return new NodeRecord(node, NodeRecord.State.UP, "", 1, 1, 0, "", 100);
  }

  /** The node gets an empty disk. */
  private void startNode(int index) {
    RpcEndpoint endpoint = network.openEndpoint("node" + index + ":1");
    AuditFiles files = createFiles(32 << 20);
    AuditLog log = new AuditLog(files, endpoint, "machine" + index, Duration.ofMillis(500));
    nodes.put(index, new Node(createRecord(index, endpoint), endpoint, files, log));
  }

  private void stopNode(int index) {
    Node node = nodes.remove(index);
    node.endpoint().close();
    node.log().close();
  }

  private List<NodeRecord> listRecords() {
    return nodes.values().stream().map(Node::record).toList();
  }

  private void waitUntilStored(List<AuditEvent> expected, int... indexes) {
    for (int index : indexes) {
      waitUntil(
          "node " + index + " has the events",
          () -> {
            repairCopies(List.copyOf(nodes.keySet()));
            return listEvents(index).equals(expected);
          });
    }
  }

  private List<AuditEvent> listEvents(int index) {
    return listEntries(nodes.get(index).files()).stream()
        .map(AuditFiles.Entry::event)
        .distinct()
        .sorted(AuditFiles.EVENT_ORDER)
        .toList();
  }

  /** Calls every node like a leader for which only those of {@code indexes} may store events. */
  private void repairCopies(List<Integer> indexes) {
    byte[] request =
        PackedJson.pack(indexes.stream().map(index -> nodes.get(index).record().node()).toList())
            .getDeflated();
    nodes.values().stream()
        .map(Node::endpoint)
        .map(
            endpoint ->
                endpoint.call(
                    endpoint.getAddress(), AuditCopies.REPAIR, request, Duration.ofMinutes(1)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static List<AuditFiles.Entry> listEntries(AuditFiles files) {
    List<AuditFiles.Entry> entries = new ArrayList<>();
    try {
      files.forEachEntry(entries::add);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return entries;
  }
}
