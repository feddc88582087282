package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import io.deltaspan.testing.LocalWorkers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes imported files when a worker reports that it has parsed its first chunk. */
class ChangedImportTest extends LoadFixture {
  private static final FileTime OLD_TIME = FileTime.fromMillis(1_000_000);
  private static final int PART_COUNT = 12;

  private record ObservedWorker(Worker worker, Runnable onParsed) implements Worker {
    @Override
    public Exchange getExchange() {
      return worker.getExchange();
    }

    @Override
    public long getMemoryBudgetBytes() {
      return worker.getMemoryBudgetBytes();
    }

    @Override
    public void reportProgress(String phase, double fraction) {
      if (phase.equals("parse")) {
        onParsed.run();
      }
    }

    @Override
    public void writePart(int partIndex, byte[] content) {
      worker.writePart(partIndex, content);
    }
  }

  @BeforeEach
  void writeParts() throws IOException {
    for (String version : new String[] {"1", "2"}) {
      Path parts = Files.createDirectory(importDirectory.resolve(version));
      for (int index = 0; index < PART_COUNT; index++) {
        Path part = Files.writeString(parts.resolve("p" + index), "5,6," + version + "\n");
        Files.setLastModifiedTime(part, OLD_TIME);
      }
    }
    Files.createSymbolicLink(importDirectory.resolve("current"), Path.of("1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rewrite", "rename", "link", "add"})
  void refusesPartsThatChangeDuringTheLoad(String change) {
    LoadRequest request = createRequest(new LoadRequest.InputFile("current", null));
    assertThat(load(request).edges()).hasSize(PART_COUNT);
    AtomicBoolean isChanged = new AtomicBoolean();
    Runnable changeOnce =
        () -> {
          if (!isChanged.getAndSet(true)) {
            changeParts(change);
          }
        };
    assertThat(runWorkers(each -> readEdges(new ObservedWorker(each, changeOnce), request)).error())
        .startsWith("INVALID_INPUT cannot import current")
        .endsWith("changed during the load");
    assertThat(load(request).error()).isEmpty();
  }

  @Test
  void refusesCopiesThatDifferBetweenNodes() throws IOException {
    Path copy = importDirectory.resolve("2/p0");
    Files.setLastModifiedTime(copy, Files.getLastModifiedTime(importDirectory.resolve("1/p0")));
    assertThat(digestCopies("p0"))
        .containsOnly("cannot import p0: its content differs between the nodes 1 and 2");
    Files.write(copy, Files.readAllBytes(importDirectory.resolve("1/p0")));
    assertThat(digestCopies("p0")).containsOnly("");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesAPartThatOneNodeLacks(int completeNodeId) throws IOException {
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      Path parts = Files.createDirectory(importDirectory.resolve(nodeId + "/parts"));
      Files.writeString(parts.resolve("a"), "1,2,5\n");
    }
    assertThat(digestCopies("parts")).containsOnly("");
    Files.writeString(importDirectory.resolve(completeNodeId + "/parts/b"), "2,3,7\n");
    assertThat(digestCopies("parts")).allMatch(error -> error.contains("parts/b"));
  }

  /** Returns the error of each worker, whose node imports from the directory named by its id. */
  private List<String> digestCopies(String name) {
    int[] nodeIdOfRank = {1, 1, 2};

    return LocalWorkers.run(
        nodeIdOfRank.length,
        1,
        exchange -> {
          Path imports = importDirectory.resolve("" + nodeIdOfRank[exchange.getRank()]);
          try {
            var _ =
                new InputDigester(
                    exchange,
                    createRequest(new LoadRequest.InputFile(name, null)),
                    new InputReader.NodeContext(
                        spillDirectory,
                        this::readUpload,
                        new ImportDirectories(List.of(imports)),
                        nodeIdOfRank));
            return "";
          } catch (DeltaspanException failure) {
            return failure.getMessage();
          }
        });
  }

  private void changeParts(String change) {
    Path part = importDirectory.resolve("1/p0");
    try {
      switch (change) {
        case "rewrite" -> Files.write(part, new byte[] {'7'}, StandardOpenOption.WRITE);
        case "rename" ->
            Files.move(importDirectory.resolve("2/p0"), part, StandardCopyOption.ATOMIC_MOVE);
        case "link" ->
            Files.move(
                Files.createSymbolicLink(importDirectory.resolve("next"), Path.of("2")),
                importDirectory.resolve("current"),
                StandardCopyOption.ATOMIC_MOVE);
        default -> Files.copy(part, part.resolveSibling("q"));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
