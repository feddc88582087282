package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.github.luben.zstd.ZstdOutputStream;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.compression.TextDecoder;
import io.deltaspan.testing.LocalWorkers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

@Tag("slow")
class EncodedInputTest extends LoadFixture {
  private static final String DAMAGE_ERROR =
      "INVALID_INPUT a: the compressed file is truncated or damaged";
  private static final String TEXT = "from\tto\tkm\r\nK\u00f6ln\tWien\t0.5\r\n";

  private static byte[] encode(String encoding, String text) throws IOException {
    byte[] bytes =
        text.getBytes(encoding.contains("16") ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream encoder =
        switch (encoding) {
          case "gzip", "utf-16 in gzip" -> new GZIPOutputStream(output);
          case "zstd" -> new ZstdOutputStream(output).setChecksum(true);
          case "long zstd" -> new ZstdOutputStream(output).setLong(27).setWindowLog(31);
          case "xz" -> new XZOutputStream(output, new LZMA2Options(0));
          case "bzip2" -> new BZip2CompressorOutputStream(output);
          default -> output;
        }) {
      encoder.write(bytes);
    }
    return output.toByteArray();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "xz", "bzip2", "utf-16", "utf-16 in gzip"})
  void readsEncodedText(String encoding) throws IOException {
    assertThat(load(upload("a", encode(encoding, TEXT), 1, 9)).edges())
        .containsExactly("0:'K\u00f6ln'>'Wien':0.5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "xz", "bzip2"})
  void readsConcatenatedMembersAndCountsLinesAcrossBlocks(String encoding) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.write(encode(encoding, "u,v,w,note\n"));
    int firstMemberEnd = file.size();
    file.write(encode(encoding, ("1,2,3,\"" + "x\n".repeat(500) + "\"\n").repeat(7000)));
    assertThat(load(upload("a", file.toByteArray(), firstMemberEnd)).edges()).hasSize(7000);
    file.write(encode(encoding, "1,2,x,\n"));
    assertThat(load(upload("a", file.toByteArray())).error())
        .contains("a, line " + (2 + 501 * 7000) + ": weight 'x'");
    assertThat(directory.toFile().list()).as("no spill file remains").containsExactly("import");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "xz", "bzip2"})
  void refusesEveryTruncation(String encoding) throws IOException {
    byte[] member = encode(encoding, "0,1,1\n1,2,1\n");
    byte[] bytes = concatenate(member, member);
    for (int length = 4; length < bytes.length; length++) {
      // A file that ends with a whole member is valid, and bzip2's signature has ten bytes.
      if (length != member.length && (length >= 10 || !encoding.equals("bzip2"))) {
        assertThat(load(upload("a", Arrays.copyOf(bytes, length))).error())
            .as("%d of %d bytes", length, bytes.length)
            .startsWith(DAMAGE_ERROR);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "xz", "bzip2"})
  void refusesTrailingGarbage(String encoding) throws IOException {
    for (String garbage : List.of("\n", "2,3,1\n", "\0".repeat(511))) {
      byte[] bytes =
          concatenate(encode(encoding, "0,1,1\n"), garbage.getBytes(StandardCharsets.UTF_8));
      assertThat(load(upload("a", bytes)).error()).startsWith(DAMAGE_ERROR);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "xz", "bzip2"})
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

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "xz", "bzip2"})
  void refusesEveryDamagedByteThatChangesTheText(String encoding) throws IOException {
    byte[] bytes = encode(encoding, TEXT);
    for (int offset = 10; offset < bytes.length; offset++) {
      byte[] damaged = bytes.clone();
      damaged[offset] ^= 4;
      assertThat(
              catchThrowableOfType(
                  DeltaspanException.class,
                  () -> assertThat(decode(damaged, 1 << 24)).isEqualTo(TEXT)))
          .matches(failure -> failure == null || failure.getCode() == ErrorCode.INVALID_INPUT);
    }
  }

  private static String decode(byte[] bytes, long maxWindowBytes) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    TextDecoder.decodeFile(wrapBytes(bytes), text, maxWindowBytes);
    return text.toString(StandardCharsets.UTF_8);
  }

  private static FileContent wrapBytes(byte[] bytes) {
    return new UploadedFile(
        "a",
        List.of(new UploadedChunk("chunk", List.of(), bytes.length)),
        (_, offset, target) -> target.put(bytes, offset, target.remaining()));
  }

  @Test
  void readsLongWindowUntilItsTextExceedsTheLimit() throws IOException {
    String text = "1,2,345\n".repeat(1 << 18);
    byte[] frame = encode("long zstd", text);
    assertThat(decode(concatenate(encode("zstd", "0,1,1\n" + text), frame), 1))
        .isEqualTo("0,1,1\n" + text + text);
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    for (int index = 0; index < 65; index++) {
      frames.write(frame);
    }
    FileContent file = wrapBytes(frames.toByteArray());
    TextDecoder.decodeFile(file, OutputStream.nullOutputStream(), 1L << 31);
    assertThatThrownBy(() -> TextDecoder.decodeFile(file, OutputStream.nullOutputStream(), 1))
        .hasMessageContaining("its compression window exceeds the 128 MiB");
    assertThatThrownBy(() -> decode(encode("xz", text), 1 << 17))
        .hasMessageContaining("its compression window exceeds");
  }

  @ParameterizedTest
  @ValueSource(strings = {"utf-8", "utf-16", "gzip"})
  void requiresFinalNewlineOfPipedText(String encoding) throws IOException {
    for (String ending : List.of("", "\n", "\r\n", "\r")) {
      LoadRequest.InputFile file = upload("a", encode(encoding, "1,2,3\n2,3,4" + ending), 3);
      Outcome outcome = load(new LoadRequest.InputFile("pipe", file.chunks(), true));
      if (ending.isEmpty()) {
        assertThat(outcome.error())
            .containsPattern("pipe(: the piped|, line 2: the) text does not end with a newline");
      } else {
        assertThat(outcome.edges()).hasSize(2);
      }
    }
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
  void refusesTextBeyondTheFreeSpace() throws IOException {
    spillDirectory = new SpillDirectory(directory, () -> 100_000);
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
