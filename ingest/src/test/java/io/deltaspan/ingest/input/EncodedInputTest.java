package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.testing.LocalWorkers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodedInputTest extends LoadFixture {
  private static final String DAMAGE_ERROR =
      "INVALID_INPUT a: the compressed file is truncated or damaged";
  private static final String TEXT = "from\tto\tkm\r\nK\u00f6ln\tWien\t0.5\r\n";

  private static byte[] encode(String encoding, String text) throws IOException {
    byte[] bytes =
        text.getBytes(encoding.contains("16") ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8);
    if (!encoding.contains("gzip")) {
      return encoding.equals("zstd") ? Zstd.compress(bytes) : bytes;
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(bytes);
    }
    return output.toByteArray();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "utf-16", "utf-16 in gzip"})
  void readsEncodedText(String encoding) throws IOException {
    assertThat(load(upload("a", encode(encoding, TEXT), 1, 9)).edges())
        .containsExactly("0:'K\u00f6ln'>'Wien':0.5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd"})
  void readsConcatenatedMembersAndCountsLinesAcrossBlocks(String encoding) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.write(encode(encoding, "u,v,w,note\n"));
    int firstMemberEnd = file.size();
    file.write(encode(encoding, ("1,2,3,\"" + "x\n".repeat(500) + "\"\n").repeat(7000)));
    assertThat(load(upload("a", file.toByteArray(), firstMemberEnd)).edges()).hasSize(7000);
    file.write(encode(encoding, "1,2,x,\n"));
    assertThat(load(upload("a", file.toByteArray())).error())
        .contains("a, line " + (2 + 501 * 7000) + ": weight 'x'");
    assertThat(
            Stream.of("7", "9")
                .mapToInt(node -> directory.resolve(node).toFile().list().length)
                .sum())
        .as("only the uploads remain")
        .isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd"})
  void refusesEveryTruncation(String encoding) throws IOException {
    byte[] member = encode(encoding, "0,1,1\n1,2,1\n");
    byte[] bytes = concatenate(member, member);
    for (int length = 4; length < bytes.length; length++) {
      // A file that ends with a whole member is valid.
      if (length != member.length) {
        assertThat(load(upload("a", Arrays.copyOf(bytes, length))).error())
            .as("%d of %d bytes", length, bytes.length)
            .startsWith(DAMAGE_ERROR);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd"})
  void refusesTrailingGarbage(String encoding) throws IOException {
    for (String garbage : List.of("\n", "2,3,1\n", "\0".repeat(512))) {
      byte[] bytes =
          concatenate(encode(encoding, "0,1,1\n"), garbage.getBytes(StandardCharsets.UTF_8));
      assertThat(load(upload("a", bytes)).error()).startsWith(DAMAGE_ERROR);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd"})
  void readsFileLargerThanTheDecodersBuffers(String encoding) throws IOException {
    String text =
        new SplittableRandom(1)
            .longs(300_000, 0, 1L << 60)
            .mapToObj(id -> "0," + id + ",1\n")
            .collect(Collectors.joining());
    byte[] bytes = encode(encoding, text);
    assertThat(bytes).hasSizeGreaterThan(2 << 20);
    assertThat(load(upload("a", bytes)).edges())
        .hasSize(300_000)
        .isEqualTo(load(upload("b", text)).edges());
  }

  private static byte[] concatenate(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8192, 8193, 262_144})
  void readsTextThatEndsWithARecordOrABlock(int rowCount) throws IOException {
    assertThat(
            load(upload("a", encode("zstd", "1,2,345\n".repeat(rowCount))), upload("b", "1,2,3"))
                .edges())
        .hasSize(rowCount + 1);
  }

  @Test
  void refusesTextBeyondTheUploadCapacity() throws IOException {
    stores =
        Map.of(
            7,
            new UploadStore(directory.resolve("7"), 100_000, Duration.ofHours(1)),
            9,
            stores.get(9));
    LoadRequest.InputFile file = upload("a", encode("zstd", "1,2,3\n".repeat(100_000)));
    assertThatThrownBy(
            () ->
                LocalWorkers.run(
                    3,
                    1,
                    exchange ->
                        readEdges(
                            new TestWorker(exchange, budgetBytes, List.of()), createRequest(file))))
        .hasMessageContaining("the decompressed input does not fit");
  }
}
