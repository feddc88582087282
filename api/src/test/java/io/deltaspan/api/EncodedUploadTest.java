package io.deltaspan.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EncodedUploadTest {
  private static final List<String> LITERALS =
      List.of(",", ",", "\n", "\r\n", ".", "\",\"", "\n\n", ",residential,", "\0", "ÿ\n/:");

  private final SplittableRandom random = new SplittableRandom(1);
  private final EncodedUpload.Decoder decoder = new EncodedUpload.Decoder((frame, _) -> frame);

  private static byte[] encodeContent(byte[] content) {
    ByteWriter output = new ByteWriter();
    EncodedUpload.Encoder encoder = new EncodedUpload.Encoder(block -> block);
    encoder.encodeBlocks(content, content.length, output);
    encoder.finishChunk(output);
    return output.toByteArray();
  }

  private byte[] decodeRange(byte[] encoded, int sizeBytes, int from, int to) {
    ByteBuffer target = ByteBuffer.allocate(to - from);
    decoder.readFully(
        (offset, length) -> Arrays.copyOfRange(encoded, offset, offset + length),
        encoded.length,
        sizeBytes,
        from,
        target);
    return target.array();
  }

  private static byte[] joinRows(int rowCount, IntFunction<String> row) {
    return IntStream.range(0, rowCount)
        .mapToObj(row)
        .collect(Collectors.joining())
        .getBytes(ISO_8859_1);
  }

  /** Returns the encoded bytes per row. */
  private double measureRows(IntFunction<String> row) {
    byte[] content = joinRows(50_000, row);
    byte[] encoded = encodeContent(content);
    assertThat(decodeRange(encoded, content.length, 0, content.length)).isEqualTo(content);
    return encoded.length / 50_000.0;
  }

  @Test
  void storesRowsOfNumbersInLittleMoreThanTheirEntropy() {
    assertThat(measureRows(row -> (8_000_000_000L + row) + "," + random.nextInt(1024) + "\n"))
        .isLessThan(1.4);
    assertThat(measureRows(_ -> "\"v%d\";%d\r\n".formatted(random.nextInt(1 << 24), 7)))
        .isLessThan(3.2);
    assertThat(measureRows(row -> row + "\t" + random.nextDouble(100, 356) + "\n")).isLessThan(7.5);
  }

  @Test
  void restoresEveryRangeOfIrregularText() {
    for (int trial = 0; trial < 300; trial++) {
      int maxDigitCount = 1 + random.nextInt(40);
      int period = 1 << random.nextInt(12);
      byte[] content =
          joinRows(
              random.nextInt(8000),
              token ->
                  random.nextInt(period) > 0
                      ? (100_000 + token) + (token % 3 == 0 ? "\n" : " ")
                      : drawDigits(random.nextInt(maxDigitCount + 1))
                          + LITERALS.get(random.nextInt(LITERALS.size())));
      byte[] encoded = encodeContent(content);
      int to = random.nextInt(content.length + 1);
      int from = random.nextInt(to + 1);

      assertThat(decodeRange(encoded, content.length, 0, content.length)).isEqualTo(content);
      assertThat(decodeRange(encoded, content.length, from, to))
          .isEqualTo(Arrays.copyOfRange(content, from, to));
    }
  }

  private String drawDigits(int count) {
    String digits = List.of("0123456789", "09", "0", "9").get(random.nextInt(4));
    return random
        .ints(count, 0, digits.length())
        .mapToObj(index -> digits.substring(index, index + 1))
        .collect(Collectors.joining());
  }

  @Test
  void restoresBlocksWithTheMostTokens() {
    assertThat(measureRows(_ -> "0\n")).isLessThan(0.1);
    assertThat(measureRows(_ -> "1,".repeat(63) + "1\n")).isLessThan(10);
    assertThat(measureRows(_ -> "1,".repeat(64) + "1\n")).isGreaterThan(130);
  }

  @Test
  void keepsTheBytesOfTheEncoding() {
    byte[] content =
        joinRows(32, row -> row == 0 ? "id,w\n" : (1000 + row) + ",0" + row % 2 + "\n");

    assertThat(HexFormat.of().formatHex(encodeContent(content)))
        .isEqualTo(
            "010569642c770a1f0200001fa0580000011f0200010a00e7031fa3140000001f00010055555555000000002b000000");
  }

  @Test
  void refusesADamagedChunkOrDecodesOtherText() {
    byte[] content = joinRows(6000, row -> row + "," + random.nextInt(1 << (row % 30)) + "\n");
    byte[] encoded = encodeContent(content);
    assertThatThrownBy(() -> decodeRange(encoded, content.length - 1, 0, content.length - 1))
        .hasMessageContaining("decoded_bytes=" + (content.length - 1));
    for (int trial = 0; trial < 2000; trial++) {
      byte[] damaged = encoded.clone();
      int offset = random.nextInt(-16, trial % 2 == 0 ? 100 : encoded.length - 16);
      damaged[Math.floorMod(offset, encoded.length)] = (byte) random.nextInt();
      try {
        assertThat(decodeRange(damaged, content.length, 0, content.length)).hasSameSizeAs(content);
      } catch (DeltaspanException failure) {
        assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_INPUT);
      }
    }
  }
}
