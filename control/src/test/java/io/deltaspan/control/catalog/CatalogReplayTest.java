package io.deltaspan.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Json;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Replays a stored log of format version 1, with the outcome of each entry and the final snapshot.
 * If a change makes this fail, an upgraded voter would derive another catalog from the same log. Do
 * not edit the stored outcomes: give the new behavior a new command type or format version.
 */
class CatalogReplayTest {
  private static final int VERSION = 1;

  private final Catalog catalog = new Catalog(() -> {});
  private List<JsonNode> records;
  private JsonNode expectedSnapshot;

  @BeforeEach
  void readLog() throws IOException {
    try (InputStream input = getClass().getResourceAsStream("/catalog-log-v1.jsonl")) {
      List<JsonNode> lines =
          Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(input).readAll();
      records = lines.subList(0, lines.size() - 1);
      expectedSnapshot = lines.getLast();
    }
  }

  @Test
  void replaysEveryCommandTypeToTheStoredOutcomes() {
    for (JsonNode record : records) {
      JsonNode response = applyEntry(record.get("entry"));
      JsonNode value = response.path("value");
      if (record.at("/value/job_id").isTextual()) {
        JobStatus job = Json.fromTree(value, JobStatus.class);
        assertThat(job.jobId()).isEqualTo(record.at("/value/job_id").asText());
        assertThat(job.state().name()).isEqualTo(record.at("/value/state").asText());
      } else {
        assertThat(value).as("%s", record).isEqualTo(record.path("value"));
      }
      assertThat(response.at("/failure/code")).as("%s", record).isEqualTo(record.path("code"));
    }
    Catalog restored = restoreCatalogSnapshotV1();
    assertThat(CatalogSnapshots.saveSnapshot(catalog))
        .isEqualTo(CatalogSnapshots.saveSnapshot(restored));
    byte[] firstNewEntry = Catalog.encodeCommand(5, 1800000200000L, new Command.MarkFormed());
    catalog.applyCommand(firstNewEntry);
    restored.applyCommand(firstNewEntry);
    assertThat(CatalogSnapshots.saveSnapshot(catalog))
        .isEqualTo(CatalogSnapshots.saveSnapshot(restored));
  }

  @Test
  void restoresEveryJobOfTheStoredSnapshot() {
    Catalog restored = restoreCatalogSnapshotV1();
    assertThat(restored.listAllJobs()).hasSameSizeAs(expectedSnapshot.at("/jobs/jobs"));
    for (JsonNode expected : expectedSnapshot.at("/jobs/jobs")) {
      JobEntry entry = restored.getEntry(expected.at("/job/job_id").asText());
      JsonNode status = Json.decode(Json.encode(entry.status()), JsonNode.class);
      for (String field :
          List.of(
              "state",
              "attempt_count",
              "submitted_at_millis",
              "started_at_millis",
              "finished_at_millis",
              "failure")) {
        assertThat(status.path(field)).isEqualTo(expected.get("job").path(field));
      }
      assertThat(entry.intentId()).isEqualTo(expected.get("intent_id").asLong());
      assertThat(entry.job().steps())
          .extracting(step -> step.output().unpack(JsonNode.class))
          .isEqualTo(expected.at("/job/steps").findValues("output"));
    }
    assertThat(restored.findSubmission("ana", "key-4", 7).orElseThrow().jobId()).isEqualTo("job-3");
    assertThatThrownBy(() -> restored.findSubmission("ana", "key-6", 7))
        .hasMessageContaining("key-6 created job-5");
  }

  @Test
  void givesAReleasedResultAReferenceToItsIndex() {
    Catalog restored = restoreCatalogSnapshotV1();
    SnapshotRecord snapshot = restored.getSnapshot("roads");
    restored.applyCommand(Catalog.encodeCommand(5, 1800000200000L, new Command.MarkFormed()));
    JobRequest verification =
        new JobRequest(
            JobKind.VERIFY,
            "ana",
            "",
            0,
            "roads",
            0,
            "job-3",
            null,
            false,
            false,
            0,
            0,
            PackedJson.EMPTY_OBJECT);
    assertThat(restored.listInputIds(verification, snapshot))
        .contains(snapshot.index().artifactId());
  }

  @Test
  void stopsAtAnUnknownField() {
    ((ObjectNode) records.getFirst().at("/entry/command")).put("priority", 1);
    assertThatThrownBy(() -> applyEntry(records.getFirst().get("entry")))
        .hasMessageContaining("priority");
  }

  @Test
  void stopsAtTheCommitOfAnArtifactIdThatItDidNotAllocate() {
    for (JsonNode record : records) {
      if (record.at("/entry/command/step") instanceof ObjectNode step) {
        step.put("artifact_id", 7);
      }
    }
    assertThatThrownBy(() -> records.forEach(record -> applyEntry(record.get("entry"))))
        .hasMessageContaining("incompatible release: job-1 commits artifact 7");
  }

  private JsonNode applyEntry(JsonNode entry) {
    return Json.decode(catalog.applyCommand(encodeVersioned(entry)), JsonNode.class);
  }

  private Catalog restoreCatalogSnapshotV1() {
    Catalog restored = new Catalog(() -> {});
    CatalogSnapshots.restoreSnapshot(restored, encodeVersioned(expectedSnapshot));
    return restored;
  }

  private static byte[] encodeVersioned(JsonNode content) {
    return new ByteWriter().putByte(VERSION).putByteArray(Json.encode(content)).toByteArray();
  }
}
