package io.deltaspan.ingest.input;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.ingest.partition.EdgeChunk;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.ingest.partition.VertexCells;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.schema.ColumnRole;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the two checkpoints of a load: the parsed edges, and each vertex's cell. Both
 * are keyed by vertex id, so any number of workers can continue from them. All calls are
 * collective.
 */
public final class LoadCheckpoints {
  /**
   * Describes stored {@link LoadedEdges}. The parts with edges come first, then those with names.
   *
   * @param nameSeed null if the vertex ids are integers
   */
  public record Edges(
      int edgePartCount,
      int namePartCount,
      long edgeCount,
      VertexRange declaredVertices,
      WeightFormat weightFormat,
      boolean directed,
      @Nullable Integer nameSeed,
      List<String> notes,
      Map<ColumnRole, String> columnNames,
      @Nullable InputSchema schema) {}

  private static final String FORMAT_NAME = "load checkpoint";
  private static final String EDGES = "edges";
  private static final String NAMES = "names";
  private static final String CELLS = "cells";

  /** A part ends with the first chunk or name that brings it to this size. */
  private static final int PART_BYTES = 8 << 20;

  private static final int VERTICES_PER_PART = 1 << 20;

  private LoadCheckpoints() {}

  /** Leaves {@code edges} unchanged. */
  public static Edges writeEdges(Worker worker, LoadedEdges edges) {
    List<List<EdgeChunk>> groups = new ArrayList<>();
    long groupBytes = PART_BYTES;
    for (EdgeChunk chunk :
        Stream.concat(edges.chunks().stream(), edges.skippedRows().stream()).toList()) {
      if (groupBytes >= PART_BYTES) {
        groups.add(new ArrayList<>());
        groupBytes = 0;
      }
      groups.getLast().add(chunk);
      groupBytes += countBytes(List.of(chunk));
    }
    int edgePartCount =
        writeParts(
            worker,
            0,
            EDGES,
            groups,
            (group, output) -> group.forEach(each -> writeChunk(each, output)));
    NameDictionary names = edges.names();
    int namePartCount =
        writeParts(
            worker,
            edgePartCount,
            NAMES,
            names == null ? List.<byte[]>of() : names.splitNames(PART_BYTES),
            (frame, output) -> output.putBytes(frame, 0, frame.length));
    long edgeCount = edges.chunks().stream().mapToLong(EdgeChunk::edgeCount).sum();
    return new Edges(
        edgePartCount,
        namePartCount,
        Reductions.sumValue(worker.getExchange(), edgeCount),
        edges.declaredVertices(),
        edges.weightFormat(),
        edges.directed(),
        names == null ? null : names.getSeed(),
        edges.notes(),
        edges.columnNames(),
        edges.schema());
  }

  /** Returns about how much {@link #writeEdges} writes for {@code chunks}. Not collective. */
  public static long countBytes(List<EdgeChunk> chunks) {
    return chunks.stream()
        .flatMap(each -> each.columns().stream())
        .mapToLong(SpillBuffer::getSize)
        .sum();
  }

  private static void writeChunk(EdgeChunk chunk, ByteWriter output) {
    output.putByte(chunk.columns().size());
    chunk.columns().forEach(column -> output.putBytes(column.readBytes(), 0, column.getSize()));
  }

  public static LoadedEdges readEdges(
      Worker worker, LoadMemory memory, Edges stored, PartSource parts) {
    Exchange exchange = worker.getExchange();
    memory.reserveCapacity(0, stored.edgeCount());
    List<EdgeChunk> chunks = new ArrayList<>();
    List<EdgeChunk> skippedRows = new ArrayList<>();
    streamParts(worker, parts, 0, stored.edgePartCount(), EDGES)
        .forEachOrdered(
            input -> {
              while (input.hasRemaining()) {
                List<long[]> columns =
                    Stream.generate(input::getPackedLongs).limit(input.getByte()).toList();
                EdgeChunk chunk = EdgeChunk.storeColumns(memory.store(), columns);
                (chunk.hasOnlyEndpoints() ? skippedRows : chunks).add(chunk);
              }
            });
    EdgeBalancer.balanceEdges(exchange, chunks, memory.store());
    Integer seed = stored.nameSeed();
    NameDictionary names =
        seed == null
            ? null
            : NameDictionary.restoreNames(
                exchange,
                memory,
                seed,
                streamParts(worker, parts, stored.edgePartCount(), stored.namePartCount(), NAMES)
                    .iterator());
    return new LoadedEdges(
        chunks,
        skippedRows,
        stored.declaredVertices(),
        stored.weightFormat(),
        stored.directed(),
        names,
        stored.notes(),
        stored.columnNames(),
        stored.schema(),
        null);
  }

  /** Returns the number of parts. */
  public static int writeCells(Worker worker, VertexCells share) {
    int vertexCount = share.cells().length;
    return writeParts(
        worker,
        0,
        CELLS,
        IntStream.range(0, Math.ceilDiv(vertexCount, VERTICES_PER_PART)).boxed().toList(),
        (slice, output) -> {
          int start = slice * VERTICES_PER_PART;
          int end = (int) Math.min(vertexCount, (long) start + VERTICES_PER_PART);
          output.putInt(share.cellCount()).putPackedLongs(share.vertexIds(), start, end);
          output.putPackedInts(Arrays.copyOfRange(share.cells(), start, end));
        });
  }

  /** Returns this worker's shares, which it reads when they are needed. Not collective. */
  public static Iterator<VertexCells> readCells(Worker worker, int partCount, PartSource parts) {
    return streamParts(worker, parts, 0, partCount, CELLS)
        .map(
            input -> new VertexCells(input.getInt(), input.getPackedLongs(), input.getPackedInts()))
        .iterator();
  }

  /** Writes a part for each of all workers' {@code items}, and returns their number. */
  private static <T> int writeParts(
      Worker worker,
      int firstPart,
      String section,
      List<T> items,
      BiConsumer<T, ByteWriter> encoder) {
    Exchange exchange = worker.getExchange();
    long[] counts = Reductions.gatherByRank(exchange, items.size());
    int partIndex = firstPart + (int) Arrays.stream(counts, 0, exchange.getRank()).sum();
    for (T item : items) {
      exchange.checkAborted();
      Part.Writer part = new Part.Writer();
      encoder.accept(item, part.openSection(section));
      worker.writePart(partIndex++, part.encode());
    }
    return Math.toIntExact(Arrays.stream(counts).sum());
  }

  /** A worker reads a range of parts, which with the same workers is about what it wrote. */
  private static Stream<ByteReader> streamParts(
      Worker worker, PartSource parts, int firstPart, int partCount, String section) {
    Exchange exchange = worker.getExchange();
    int start = (int) ((long) partCount * exchange.getRank() / exchange.getWorkerCount());
    int end = (int) ((long) partCount * (exchange.getRank() + 1) / exchange.getWorkerCount());
    return IntStream.range(firstPart + start, firstPart + end)
        .mapToObj(
            partIndex -> {
              exchange.checkAborted();
              return new Part(parts.readPart(partIndex), FORMAT_NAME, Set.of())
                  .openSection(section);
            });
  }
}
