package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.Json;
import io.deltaspan.filestore.S3FileStore;
import io.deltaspan.testing.S3Server;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of part files, and of files that change, hold in object storage too. */
@Tag("slow")
class ImportedObjectsTest {
  private static S3Server server;
  private final S3FileStore store = S3FileStore.open(S3Server.BUCKET_URL + "/" + UUID.randomUUID());
  private final ImportDirectories imports = ImportDirectories.fromStores(List.of(store));

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException {
    server = new S3Server(directory);
  }

  @AfterAll
  static void stopServer() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  @AfterEach
  void endFaults() throws IOException {
    server.injectFaults(false);
  }

  private void writeObjects(String content, String keys) throws IOException {
    for (String key : keys.split(" ", -1)) {
      store.writeFile(key, output -> output.write(content.getBytes(StandardCharsets.UTF_8)));
    }
  }

  private static LoadRequest createRequest(String name) {
    return Json.fromTree(
        Json.toTree(Map.of("name", "graph", "files", List.of(Map.of("name", name)))),
        LoadRequest.class);
  }

  @Test
  void listsThePartsOfAPrefix() throws IOException {
    writeObjects(
        "1,2,3\n",
        "edges/b.csv edges/region=1/a.csv edges/_SUCCESS edges/.b.csv.crc edges-old/c.csv");
    assertThat(SourceFile.listFiles(createRequest("edges"), imports))
        .extracting(SourceFile::name)
        .containsExactly(
            store.getLocation("edges/b.csv"), store.getLocation("edges/region=1/a.csv"));
  }

  @ParameterizedTest
  @CsvSource({
    "table/data/a.parquet table/_delta_log/0.json, table/data, Delta Lake",
    "edges/a.csv edges/_temporary/0/b.csv, edges, _temporary",
    "edges/date=2027-01-01/a.csv edges/date=2027-01-02/a.csv, edges, 2027-01-02",
    "edges/_SUCCESS, edges, /edges",
    "edges/a.csv, edge, does not exist"
  })
  void refusesWhatIsNotOneWholeTable(String keys, String name, String expectedMessage)
      throws IOException {
    writeObjects("1,2,3\n", keys);
    assertThatThrownBy(() -> SourceFile.listFiles(createRequest(store.getLocation(name)), imports))
        .hasMessageContainingAll(S3Server.BUCKET_URL, expectedMessage);
  }

  @Test
  void readsThePrefixBehindAnEmptyObjectOfItsName() throws IOException {
    writeObjects("1,2,3\n", "times/a.csv");
    writeObjects("", "empty");
    // MinIO cannot have both, so the empty object exists only in the reply.
    server.interceptRequests(
        request ->
            request.matchesTarget("^HEAD .*/times$")
                ? "HTTP/1.1 200 OK\r\nConnection: close\r\nETag: \"0\"\r\nContent-Length: 0\r\n\r\n"
                    .getBytes(StandardCharsets.UTF_8)
                : request.forwardToServer());
    assertThat(SourceFile.listFiles(createRequest("times"), imports))
        .extracting(SourceFile::name)
        .containsExactly(store.getLocation("times/a.csv"));
    assertThat(SourceFile.listFiles(createRequest("empty"), imports))
        .extracting(SourceFile::sizeBytes)
        .containsExactly(0L);
  }

  @Test
  void refusesAPrefixWhoseTableLogCannotBeListed() throws IOException {
    writeObjects("1,2,3\n", "table/data/a.parquet table/_delta_log/0.json");
    server.interceptRequests(
        request ->
            request.matchesTarget("prefix=[^&]*/table/(&|$)")
                ? request.createError(403, "AccessDenied")
                : request.forwardToServer());
    assertThatThrownBy(() -> SourceFile.listFiles(createRequest("table/data"), imports))
        .hasMessageContainingAll("allowed to list", "403");
  }

  @Test
  void refusesAnObjectThatHasChangedSinceItsListing() throws IOException {
    writeObjects("1,2,3\n", "a.csv");
    LoadRequest request = createRequest("a.csv");
    Map<String, String> versions = LoadFingerprint.digestVersions(request, imports);
    ImportedFile file =
        new ImportedFile(SourceFile.listFiles(request, imports).getFirst(), imports);
    assertThat(file.readRange(2, 3)).asString().isEqualTo("2,3");

    writeObjects("1,2,4\n", "a.csv");
    assertThatThrownBy(() -> file.readRange(2, 3))
        .hasMessageContaining("changed while it was read");
    assertThat(LoadFingerprint.digestVersions(request, imports)).isNotEqualTo(versions);
  }
}
