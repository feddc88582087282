package io.deltaspan.tables.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.format.EdgeBatch;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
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
  @CsvSource({
    "transport, 17, 5, b02e23901ef3f1d1",
    "kronecker, 13, 6, 5af053121629a4f7",
    "raster, 14, 7, 580eeabb322e4783",
    "layers, 14, 7, 3d1441bc09e1a070",
    "express, 14, 7, f8792fb5ecc9a86b",
    "skips, 14, 7, 4a09eade43281c1f",
    "flights, 14, 7, 059ade3ed30d6e24",
    "terminals, 14, 7, c5092fe4d798485a",
    "random, 14, 7, e8f822d22794668d"
  })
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

  /** The independent implementation of these shapes draws other depots. */
  @ParameterizedTest
  @CsvSource({"free_zones, 77e1d8dfb86c7569", "attachment, 38589a4d946b34e5"})
  void producesTheStandardEdges(String model, String digest) throws Exception {
    MessageDigest hash = MessageDigest.getInstance("SHA-256");
    GraphGenerator.create(model, 15, 7)
        .writeEdgeList(new DigestOutputStream(OutputStream.nullOutputStream(), hash));
    assertThat(HexFormat.of().formatHex(hash.digest())).startsWith(digest);
  }

  /** It has no digest, since C's hypot rounds a few lengths differently. */
  @Test
  void dividesUnroundedTransportWeightsBySeven() {
    EdgeBatch integers = GraphGenerator.create("transport", 14, 7).generateBlock(3);
    EdgeBatch doubles = GraphGenerator.create("float", 14, 7).generateBlock(3);
    assertThat(doubles.targets()).isEqualTo(integers.targets());
    assertThat(
            Arrays.stream(doubles.weights())
                .map(bits -> (long) (7 * Double.longBitsToDouble(bits)))
                .toArray())
        .isEqualTo(integers.weights());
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
