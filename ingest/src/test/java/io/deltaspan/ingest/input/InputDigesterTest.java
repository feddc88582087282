package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.LoadRequest.InputFile;
import io.deltaspan.tables.ContentDigest;
import io.deltaspan.testing.LocalWorkers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class InputDigesterTest extends LoadFixture {
  private static final String ROW = "1000000000000001,1000000000000002,17\n";

  /** Returns the bytes that the load reads, after comparing its digest with a client's. */
  private long countReadBytes(long edgeCount, InputFile... files) {
    LoadRequest request = createRequest(files);
    AtomicLong readBytes = new AtomicLong();
    InputReader.NodeContext node =
        new InputReader.NodeContext(
            spillDirectory,
            (chunk, offset, target) -> {
              readBytes.addAndGet(target.remaining());
              readUpload(chunk, offset, target);
            },
            new ImportDirectories(List.of()),
            new int[] {7, 7, 9});
    AtomicLong loadedEdgeCount = new AtomicLong();
    List<String> digests =
        LocalWorkers.run(
            3,
            1,
            exchange -> {
              TestWorker worker = new TestWorker(exchange, budgetBytes, new ArrayList<>());
              InputDigester digester = new InputDigester(exchange, request, node);
              InputReader.readEdges(
                      worker, request, node.withDigester(digester), createMemory(worker))
                  .chunks()
                  .forEach(chunk -> loadedEdgeCount.addAndGet(chunk.edgeCount()));
              return digester.computeFingerprint().contentDigest();
            });
    assertThat(loadedEdgeCount.get()).isEqualTo(edgeCount);
    assertThat(digests)
        .containsOnly(
            ContentDigest.digestFiles(
                request.files().stream()
                    .map(file -> new UploadedFile(file.name(), file.chunks(), this::readUpload))
                    .toList()));
    return readBytes.get();
  }

  @Test
  void readsALargeInputOnce() {
    String text = ROW.repeat(1_100_000);
    InputFile large = upload("b.csv", text, 16 << 20, (20 << 20) + 5);

    assertThat(countReadBytes(1_100_002, upload("a.csv", ROW + ROW), large))
        .isBetween((long) text.length(), text.length() + text.length() / 20L);
  }

  @Test
  void hashesBlocksThatSeveralWorkersParseAndAFileThatIsListedTwice() {
    InputFile repeated = upload("a.csv", ROW);
    String text = ROW.repeat(100_000);

    assertThat(countReadBytes(100_002, repeated, upload("b.csv", text), repeated))
        .isLessThan(3L * text.length());
  }
}
