package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.LoadRequest.InputFile;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.ArcCodes;
import io.deltaspan.format.ClosureCodes;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.ingest.partition.EdgeChunk;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import io.deltaspan.testing.LocalWorkers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs the input phase of a load on three workers of two nodes. */
abstract class LoadFixture {
  private static final int[] NODE_ID_OF_RANK = {7, 7, 9};

  @TempDir Path directory;
  Path importDirectory;
  private ImportDirectories imports;
  SpillDirectory spillDirectory;
  final Map<String, byte[]> contentByChunkId = new ConcurrentHashMap<>();
  long budgetBytes = 1 << 30;
  private final List<SpillStore> spillStores = Collections.synchronizedList(new ArrayList<>());

  record TestWorker(Exchange getExchange, long getMemoryBudgetBytes, List<byte[]> parts)
      implements Worker {
    @Override
    public void reportProgress(String phase, double fraction) {
      assertThat(fraction).isBetween(0.0, 1.0);
    }

    @Override
    public void writePart(int partIndex, byte[] content) {
      parts.add(content);
    }
  }

  /**
   * What all workers agreed on, and their edges as {@code id:source>target:weight} by id. The notes
   * lack the one on columns.
   */
  record Outcome(
      String error,
      List<String> edges,
      WeightFormat format,
      boolean directed,
      List<String> notes) {}

  @BeforeEach
  void createStores() throws IOException {
    importDirectory = Files.createDirectory(directory.resolve("import"));
    imports = new ImportDirectories(List.of(importDirectory));
    spillDirectory = new SpillDirectory(directory);
  }

  InputFile upload(String name, String text, int... cutOffsets) {
    return upload(name, text.getBytes(StandardCharsets.UTF_8), cutOffsets);
  }

  InputFile upload(String name, byte[] bytes, int... cutOffsets) {
    List<UploadedChunk> chunks = new ArrayList<>();
    for (int i = 0; i <= cutOffsets.length; i++) {
      int start = i == 0 ? 0 : cutOffsets[i - 1];
      int end = i == cutOffsets.length ? bytes.length : cutOffsets[i];
      int nodeId = i % 2 == 0 ? 7 : 9;
      String chunkId = UUID.randomUUID().toString().replace("-", "");
      contentByChunkId.put(chunkId, Arrays.copyOfRange(bytes, start, end));
      chunks.add(new UploadedChunk(chunkId, List.of(nodeId), end - start));
    }
    return new InputFile(name, chunks);
  }

  void readUpload(UploadedChunk chunk, int offset, ByteBuffer target) {
    byte[] content = contentByChunkId.get(chunk.chunkId());
    if (content == null) {
      throw new DeltaspanException(ErrorCode.INPUT_LOST, "no chunk " + chunk.chunkId());
    }
    target.put(content, offset, target.remaining());
  }

  static LoadRequest createRequest(InputFile... files) {
    return LoadRequest.create("g").withField("directed", true).withField("files", files);
  }

  Outcome load(InputFile... files) {
    return load(createRequest(files));
  }

  Outcome load(LoadRequest request) {
    LoadRequestValidator.validateRequest(request, imports);
    return runWorkers(worker -> readEdges(worker, request));
  }

  LoadedEdges readEdges(Worker worker, LoadRequest request) {
    return InputReader.readEdges(
        worker,
        request,
        new InputReader.NodeContext(spillDirectory, this::readUpload, imports, NODE_ID_OF_RANK),
        createMemory(worker));
  }

  /** The store spills everything until the input's size is known. */
  LoadMemory createMemory(Worker worker) {
    SpillStore store = new SpillStore(directory);
    spillStores.add(store);
    LoadMemory memory = LoadMemory.collectBudgets(worker, store);
    store.setHeapLimit(0);
    return memory;
  }

  @AfterEach
  void closeSpillStores() {
    spillStores.forEach(SpillStore::close);
  }

  Outcome runWorkers(Function<Worker, LoadedEdges> task) {
    Map<Long, String> edges = Collections.synchronizedMap(new TreeMap<>());
    List<Outcome> outcomes =
        LocalWorkers.run(
            NODE_ID_OF_RANK.length,
            1,
            exchange -> {
              try {
                TestWorker worker = new TestWorker(exchange, budgetBytes, new ArrayList<>());
                LoadedEdges loaded = task.apply(worker);
                List<EdgeBatch> batches =
                    loaded.chunks().stream().map(EdgeChunk::takeBatch).toList();
                Map<Long, String> names = fetchNames(worker, loaded, batches);
                for (EdgeBatch batch : batches) {
                  for (int i = 0; i < batch.getEdgeCount(); i++) {
                    String edge =
                        batch.edgeIds()[i]
                            + ":"
                            + names.get(batch.sources()[i])
                            + ">"
                            + names.get(batch.targets()[i])
                            + ":"
                            + formatWeights(batch, i, loaded.weightFormat());
                    assertThat(edges.put(batch.edgeIds()[i], edge)).isNull();
                  }
                }
                return new Outcome(
                    "",
                    List.of(),
                    loaded.weightFormat(),
                    loaded.directed(),
                    loaded.notes().stream().filter(note -> !note.startsWith("columns: ")).toList());
              } catch (DeltaspanException e) {
                return new Outcome(
                    e.getCode() + " " + e.getMessage(), List.of(), null, false, List.of());
              }
            });
    Outcome first = outcomes.getFirst();
    assertThat(outcomes).containsOnly(first);
    return new Outcome(
        first.error(),
        List.copyOf(edges.values()),
        first.format(),
        first.directed(),
        first.notes());
  }

  /**
   * Prints a row's weight, or those of its two arcs as {@code forward/reverse}, with - for none.
   */
  private static String formatWeights(EdgeBatch batch, int row, WeightFormat format) {
    if (batch.closureCodes() != null
        && (batch.closureCodes()[row] & ClosureCodes.ROW_CLOSED) != 0) {
      return "-/-";
    }
    if (batch.arcCodes() == null) {
      return format.format(batch.weights()[row]);
    }
    return Stream.of(false, true)
        .map(reverse -> ArcCodes.decodeWeight(batch.weights()[row], batch.arcCodes()[row], reverse))
        .map(weight -> weight == EdgeBatch.NO_ARC ? "-" : format.format(weight))
        .collect(Collectors.joining("/"));
  }

  /**
   * Returns the ids of the worker's endpoints; text ids as stored for a cell of them, in quotes.
   */
  private static Map<Long, String> fetchNames(
      TestWorker worker, LoadedEdges loaded, List<EdgeBatch> batches) {
    long[] keys =
        batches.stream()
            .flatMap(batch -> Stream.of(batch.sources(), batch.targets()))
            .flatMapToLong(Arrays::stream)
            .distinct()
            .toArray();
    Map<Long, String> names = new HashMap<>();
    if (loaded.names() == null) {
      Arrays.stream(keys).forEach(key -> names.put(key, Long.toString(key)));
      return names;
    }
    CellLayout layout = new CellLayout(0, 0, keys.length, keys.length, new int[0], new long[0]);
    loaded.names().addCell(new CellTopology(layout, keys, new long[0], new int[0], new int[0]));
    TextIds textIds = loaded.names().writeNames(worker, 0);
    VertexNames stored = VertexNames.decode(worker.parts().getFirst());
    for (int index = 0; index < keys.length; index++) {
      assertThat(textIds.computeKey(stored.getName(index))).isEqualTo(keys[index]);
      names.put(keys[index], "'" + stored.getName(index) + "'");
    }
    return names;
  }
}
