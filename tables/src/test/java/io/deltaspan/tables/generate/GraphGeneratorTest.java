package io.deltaspan.tables.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GraphGeneratorTest {
  /** The digests are those of an independent C++ implementation's edge list and depot list. */
  @ParameterizedTest
  @CsvSource({"transport, 17, 5, b02e23901ef3f1d1", "kronecker, 13, 6, 5af053121629a4f7"})
  void producesTheStandardGraphs(
      String model, int scale, long seed, String digest, @TempDir Path directory) throws Exception {
    GraphGenerator generator = GraphGenerator.create(model, scale, seed);
    Path file = directory.resolve("edges");
    try (OutputStream output = Files.newOutputStream(file)) {
      generator.writeEdgeList(output);
    }
    String depots =
        Arrays.stream(generator.drawDepots(500))
            .mapToObj(id -> id + "\n")
            .collect(Collectors.joining());
    byte[] text = (Files.readString(file) + depots).getBytes(StandardCharsets.UTF_8);
    assertThat(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text)))
        .startsWith(digest);
  }

  @Test
  void numbersEdgesInIncreasingOrder() {
    GraphGenerator generator = GraphGenerator.create("transport", 12, 1);
    long[] edgeIds =
        IntStream.range(0, generator.getBlockCount())
            .mapToObj(generator::generateBlock)
            .flatMapToLong(batch -> Arrays.stream(batch.edgeIds()))
            .toArray();
    assertThat(edgeIds).isSorted().doesNotHaveDuplicates();
    assertThat((double) edgeIds.length / generator.estimateEdgeCount()).isBetween(0.95, 1.05);
  }

  @Test
  void refusesUnknownModelsAndScales() {
    assertThatThrownBy(() -> GraphGenerator.create("grid", 12, 1)).hasMessageContaining("'grid'");
    assertThatThrownBy(() -> GraphGenerator.create("transport", 32, 1))
        .hasMessageContaining("from 12 to 31");
  }
}
