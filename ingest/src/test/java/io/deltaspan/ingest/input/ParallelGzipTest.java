package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.ingest.partition.EdgeChunk;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.compression.TextDecoder;
import io.deltaspan.testing.LocalWorkers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelGzipTest extends LoadFixture {
  private static final int WORKER_COUNT = 12;
  private static final int ROW_COUNT = 700_000;

  /** Every row repeats a rare long word, so that references lead through all segments. */
  private static byte[] createText(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    StringBuilder text = new StringBuilder("source,target,weight,mode\n");
    for (int row = 0; row < ROW_COUNT; row++) {
      text.append(random.nextInt(1 << 28))
          .append(',')
          .append(random.nextInt(1 << 28))
          .append(',')
          .append(row % 7)
          .append(",motorway\n");
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** Each flush adds an empty stored block, as pigz does. */
  private static byte[] compress(byte[] text, int flushBytes) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(bytes, true)) {
      for (int start = 0; start < text.length; start += flushBytes) {
        output.write(text, start, Math.min(flushBytes, text.length - start));
        output.flush();
      }
    }
    return bytes.toByteArray();
  }

  /** Returns each rank's text, or nothing if the workers gave up. */
  private static List<byte[]> decodeFile(byte[] content) {
    FileContent file =
        new UploadedFile(
            "edges.gz",
            List.of(new UploadedChunk("", List.of(), content.length)),
            (_, offset, target) -> target.put(content, offset, target.remaining()));
    return LocalWorkers.run(
            WORKER_COUNT,
            0,
            exchange -> {
              ByteArrayOutputStream text = new ByteArrayOutputStream();
              boolean isDecoded =
                  ParallelGzip.decodeFile(
                      exchange,
                      file,
                      TextDecoder.findFirstGzipBlock(file).orElseThrow(),
                      text::write);
              return isDecoded ? text.toByteArray() : new byte[0];
            })
        .stream()
        .filter(part -> part.length > 0)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"1, 100000000", "2, 131072"})
  void segmentsJoinToTheText(long seed, int flushBytes) throws IOException {
    byte[] text = createText(seed);
    byte[] content = compress(text, flushBytes);
    List<byte[]> parts = decodeFile(content);
    assertThat(parts).hasSizeGreaterThanOrEqualTo(content.length / ParallelGzip.MIN_SEGMENT_BYTES);
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    parts.forEach(joined::writeBytes);
    assertThat(Arrays.mismatch(joined.toByteArray(), text)).isEqualTo(-1);
  }

  @Test
  void damagedAndConcatenatedFilesAreLeftToOneWorker() throws IOException {
    byte[] content = compress(createText(4), Integer.MAX_VALUE / 2);
    for (int offset :
        new int[] {400_000, content.length / 2, content.length - 6, content.length - 1}) {
      byte[] damaged = content.clone();
      damaged[offset] ^= 4;
      assertThat(decodeFile(damaged)).isEmpty();
    }
    assertThat(decodeFile(Arrays.copyOf(content, content.length - 1))).isEmpty();
    assertThat(
            decodeFile(ByteBuffer.allocate(2 * content.length).put(content).put(content).array()))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void loadKeepsEveryRowInOrder(int memberCount) throws IOException {
    byte[] text = createText(5);
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (int member = 0; member < memberCount; member++) {
      content.write(
          compress(
              Arrays.copyOfRange(
                  text,
                  member * text.length / memberCount,
                  (member + 1) * text.length / memberCount),
              text.length));
    }
    LoadRequest request = createRequest(upload("edges.csv.gz", content.toByteArray()));
    List<Long> rowCounts =
        LocalWorkers.run(
            WORKER_COUNT,
            0,
            exchange -> {
              TestWorker worker = new TestWorker(exchange, budgetBytes, new ArrayList<>());
              InputReader.NodeContext context =
                  new InputReader.NodeContext(
                      spillDirectory,
                      this::readUpload,
                      new ImportDirectories(List.of()),
                      new int[WORKER_COUNT]);
              long rowCount = 0;
              for (EdgeChunk chunk :
                  InputReader.readEdges(worker, request, context, createMemory(worker)).chunks()) {
                EdgeBatch edges = chunk.takeBatch();
                assertThat(
                        Arrays.mismatch(
                            edges.weights(),
                            Arrays.stream(edges.edgeIds()).map(id -> id % 7).toArray()))
                    .isEqualTo(-1);
                rowCount += edges.getEdgeCount();
              }
              return rowCount;
            });
    assertThat(rowCounts.stream().mapToLong(count -> count).sum()).isEqualTo(ROW_COUNT);
    assertThat(directory.toFile().list()).as("no spill file remains").containsExactly("import");
  }
}
