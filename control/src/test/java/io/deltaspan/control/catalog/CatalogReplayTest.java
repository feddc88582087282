package io.deltaspan.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.Stream;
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
      assertThat(response.path("value")).as("%s", record).isEqualTo(record.path("value"));
      assertThat(response.at("/failure/code")).as("%s", record).isEqualTo(record.path("code"));
    }
    assertThat(saveSnapshot()).isEqualTo(expectedSnapshot);
    assertThat(records.stream().map(record -> record.at("/entry/command/type").asText()))
        .containsAll(
            Stream.of(Command.class.getAnnotation(JsonSubTypes.class).value())
                .map(JsonSubTypes.Type::name)
                .toList());
  }

  @Test
  void restoresTheStoredSnapshot() {
    CatalogSnapshots.restoreSnapshot(catalog, encodeVersioned(expectedSnapshot));
    assertThat(saveSnapshot()).isEqualTo(expectedSnapshot);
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

  private JsonNode saveSnapshot() {
    return Json.decode(
        FormatVersion.openPart(CatalogSnapshots.saveSnapshot(catalog), "snapshot", VERSION)
            .getByteArray(),
        JsonNode.class);
  }

  private static byte[] encodeVersioned(JsonNode content) {
    return new ByteWriter().putByte(VERSION).putByteArray(Json.encode(content)).toByteArray();
  }
}
