package io.deltaspan.system;

import static io.deltaspan.testing.ParquetSamples.readSample;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** File formats and text ids, through the whole product. */
@Timeout(300)
class InputFormatsTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();

  private Path writeBytes(byte[] content) throws IOException {
    return Files.write(cluster.writeFile(""), content);
  }

  static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return output.toByteArray();
  }

  @Test
  void loadsPartsOfDifferentFormats() throws IOException {
    Path parts =
        Files.createDirectory(cluster.getImportDirectory().resolve(ProcessCluster.createName()));
    Files.write(parts.resolve("0"), readSample("spark"));
    Files.write(parts.resolve("1"), readSample("arrow-decimal-zstd"));
    Files.write(parts.resolve("2"), readSample("arrow-strings-lz4"));
    Files.write(parts.resolve("4"), readSample("arrow-brotli"));
    Files.write(parts.resolve("3"), compressText("a 30 4 7\n"));
    for (String name :
        List.of(
            cluster.loadFile(parts, "--directed"),
            cluster.loadFile(parts, "--directed", "--server-side"))) {
      assertThat(cluster.exportLines(cluster.runJob("mst", name)).stream().skip(1))
          .containsExactlyInAnyOrder("0,1,2,0.1", "2,30,1,2.25", "9,30,4,7");
    }
  }

  @Test
  void refusesTruncatedAndUnknownFiles() throws IOException {
    byte[] gzip = compressText("0,1,1\n1,2,1");
    Map<String, byte[]> filesByCause =
        Map.of(
            "truncated", Arrays.copyOf(gzip, gzip.length - 3),
            "Parquet", Arrays.copyOf(readSample("duckdb"), 150),
            "unsupported format", new byte[] {0, 0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 0});
    for (Map.Entry<String, byte[]> entry : filesByCause.entrySet()) {
      Path file = writeBytes(entry.getValue());
      cluster
          .run("load", file, "--name", ProcessCluster.createName(), "--directed")
          .requireFailure(2, file.toString(), entry.getKey());
    }
  }

  @Test
  void returnsTextIdsUnchanged() throws IOException {
    Job job =
        cluster.runJob(
            "sssp",
            cluster.loadFile(writeBytes(readSample("pandas-category")), "--undirected"),
            "--sources-file",
            cluster.writeFile("\ufeffdepot\r\n\r\n007\r\n7\r\n"));
    assertThat(job.summary().sources())
        .containsExactly(
            new Job.SourceSummary("007", 4, "1202.25", "3602.35"),
            new Job.SourceSummary("7", 4, "1200.1", "1202.55"));
    assertThat(cluster.run("distance", job.jobId(), "7", "K\u00f6ln").listLines())
        .containsExactly("2.35");
    assertThat(
            cluster.exportLines(
                job, "--source=7", "--targets-file", cluster.writeFile("NLRTM\n007\n")))
        .containsExactlyInAnyOrder("source,vertex,distance", "7,NLRTM,0.1", "7,007,1200.1");
    cluster.run("distance", job.jobId(), "7", "07").requireFailure(2, "unknown vertex 07");
  }

  @Test
  void computesTheSameResultsWithTextIdsAsWithIntegers() throws IOException {
    Path file = cluster.writeFile("");
    cluster.run("generate", "transport", "--scale=16", "--output", file).requireSuccess();
    String text = Files.readString(file);
    String source = text.substring(0, text.indexOf(' '));
    String integers = cluster.loadFile(file, "--undirected");
    String names =
        cluster.loadFile(
            writeBytes(compressText(text.replaceAll("(\\d+) (\\d+) ", "v$1 v$2 "))),
            "--undirected");
    assertSameRows(
        cluster.runJob("mst", integers),
        cluster.runJob("mst", names),
        "(\\d+),(\\d+),(\\d+),",
        "$1,v$2,v$3,");
    assertSameRows(
        cluster.runJob("sssp", integers, "--source", source),
        cluster.runJob("sssp", names, "--source", "v" + source),
        "(\\d+),(\\d+),",
        "v$1,v$2,");
  }

  private void assertSameRows(Job integers, Job names, String pattern, String replacement) {
    List<String> expected =
        cluster.exportLines(integers).stream()
            .map(line -> line.replaceFirst(pattern, replacement))
            .sorted()
            .toList();
    List<String> actual =
        cluster.exportLines(names).stream().map(line -> line.replace("\"", "")).sorted().toList();
    assertThat(actual).hasSizeGreaterThan(60_000);
    assertThat(actual.equals(expected))
        .as("equal rows, such as %s and %s", actual.get(1), expected.get(1))
        .isTrue();
  }
}
