package io.deltaspan.control.agent;

import static io.deltaspan.control.TestRequests.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.protocol.AssignmentCodec;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.NodeProtocol.Epoch;
import io.deltaspan.control.protocol.NodeProtocol.Fence;
import io.deltaspan.control.protocol.NodeProtocol.RepairFence;
import io.deltaspan.control.tasks.TaskHost;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.testing.MemoryNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that arrive after a later one must have no effect. */
class FencingTest {
  private static final BlobId BLOB = new BlobId(1, 0);

  @TempDir Path directory;

  @Test
  void refusesADeletionThatALaterRepairHasSuperseded() {
    BlobStore store = new BlobStore(directory);
    ReplicaHost replicas =
        new ReplicaHost(
            store, new BlobClient(new MemoryNetwork().openEndpoint("node"), store), "process");
    store.writeBlob(BLOB, new byte[1]);
    replicas.makeCopies(
        new NodeProtocol.CopyRequest(
            new RepairFence("process", new Epoch(2, 1)),
            List.of(new NodeProtocol.BlobSources(BLOB, new int[0])),
            List.of(),
            0));
    assertFails(
        ErrorCode.UNAVAILABLE,
        "superseded",
        () -> replicas.deleteCopies(createDeletion("process", new Epoch(1, 9))));
    assertFails(
        ErrorCode.UNAVAILABLE,
        "not earlier",
        () -> replicas.deleteCopies(createDeletion("earlier", new Epoch(3, 1))));
    assertThat(store.containsBlob(BLOB)).isTrue();
    replicas.deleteCopies(createDeletion("process", new Epoch(2, 2)));
    assertThat(store.containsBlob(BLOB)).isFalse();
  }

  @Test
  void refusesAStepOfADeposedLeader() {
    StageHost host =
        new StageHost(
            _ -> {
              throw new AssertionError("the step must not start");
            },
            _ ->
                new StageAssignment(
                    7, null, null, null, null, List.of(), Map.of(), List.of(), List.of(), 3),
            new TaskHost(null, "process", null, null));
    host.updateFence(new Fence(new Epoch(2, 0), List.of()));
    NodeProtocol.StageOutcome outcome =
        host.runStep(
            new NodeProtocol.StageRequest(
                new Fence(new Epoch(1, 5), List.of(7L)),
                new AssignmentCodec.Encoded(7, null, null, null),
                List.of(),
                0));
    assertThat(outcome.failure())
        .isEqualTo(new JobRecord.Failure(ErrorCode.UNAVAILABLE, "attempt 7 was aborted"));
  }

  @Test
  void replacesOnlyADamagedIdentity() throws IOException {
    Path file = directory.resolve("node.json");
    NodeIdentity first = new NodeIdentity(file);
    first.updateCluster("cluster", List.of("voter"));
    assertThat(new NodeIdentity(file).getDiskId()).isEqualTo(first.getDiskId());
    Files.writeString(file, Files.readString(file).replace("\"cluster\"", "\"clustex\""));
    NodeIdentity second = new NodeIdentity(file);
    assertThat(second.getDiskId()).isNotEqualTo(first.getDiskId());
    assertThat(second.getClusterId()).isNull();
  }

  private static NodeProtocol.DeleteRequest createDeletion(String incarnation, Epoch epoch) {
    return new NodeProtocol.DeleteRequest(new RepairFence(incarnation, epoch), List.of(BLOB));
  }
}
