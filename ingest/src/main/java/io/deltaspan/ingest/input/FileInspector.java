package io.deltaspan.ingest.input;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Collectives.Proposal;
import io.deltaspan.runtime.DeferredFailures;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.compression.TextDecoder;
import io.deltaspan.tables.parquet.ParquetReader;
import io.deltaspan.tables.parquet.ParquetReader.Slice;
import io.deltaspan.tables.parquet.SliceSizer;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.SchemaResolver;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in finding out what each file is. The workers take the files in turn. A file
 * that can only be read from its start is decoded by its worker, which distributes the text in
 * blocks to all workers; they keep their blocks in a spill file until this is closed. A gzip file
 * that is a large part of the input is decoded by all workers, which keep their own text.
 */
final class FileInspector implements AutoCloseable {
  private static final int BLOCK_BYTES = 2 << 20;

  /** A record of a whole block would exceed the exchange's window, and stall its sender. */
  private static final int RECORD_BYTES = 64 << 10;

  /**
   * What all workers know of a file.
   *
   * @param slices the rows of a Parquet file
   * @param blocks the blocks of a decoded file's text, or null if the file is read as it is
   */
  record Inspection(
      int fileIndex,
      FileLayout layout,
      List<Slice> slices,
      @Nullable List<Block> blocks,
      boolean isParallelZstd) {}

  /** A piece of decoded text, and the worker that has it. */
  record Block(int rank, int sizeBytes) {}

  /** Parallel decoding takes three passes, so it pays for a file of more workers' shares. */
  private static final int MIN_PARALLEL_SHARE_COUNT = 4;

  private record BlockId(int fileIndex, int blockIndex) {}

  private final Worker worker;
  private final Exchange exchange;
  private final SpillDirectory directory;
  private final FileReaders readers;
  private final long maxSliceBytes;
  private final SpillStore store;
  private final Map<BlockId, SpillBuffer> ownBlocks = new HashMap<>();
  private final Map<BlockId, ByteBuffer> partialBlocks = new HashMap<>();
  private SchemaResolver detector;

  FileInspector(
      Worker worker,
      SpillDirectory directory,
      FileReaders readers,
      SchemaResolver detector,
      long maxSliceBytes) {
    this.maxSliceBytes = maxSliceBytes;
    this.readers = readers;
    this.worker = worker;
    this.directory = directory;
    store = directory.openStore();
    store.setHeapLimit(0);
    this.detector = detector;
    exchange = worker.getExchange();
  }

  /** Returns the inspection of every file, in order. A collective call. */
  List<Inspection> inspectFiles(List<FileContent> files) {
    DeferredFailures failures = new DeferredFailures(exchange);
    List<Proposal<Inspection>> inspections = new ArrayList<>();
    worker.reportProgress("opening files", 0);
    Optional<FileLayout> firstLayout =
        files.size() > 1 ? shareFirstLayout(files) : Optional.empty();
    // Most parts of a table are plain text like the first, which all workers assume.
    IntFunction<Optional<Inspection>> assumed =
        index -> firstLayout.map(layout -> new Inspection(index, layout, List.of(), null, false));
    Map<Integer, Inspection> decoded = decodeLargeFiles(files);
    List<Inspection> others =
        failures.exchangeAndGather(
            outbox -> {
              for (int index = 0; index < files.size() && !failures.hasLocalFailure(); index++) {
                if (!isOwnFile(files, index)) {
                  continue;
                }
                exchange.checkAborted();
                try {
                  Inspection inspection =
                      decoded.containsKey(index)
                          ? decoded.get(index)
                          : inspectFile(index, files.get(index), outbox);
                  if (!assumed.apply(index).equals(Optional.of(inspection))) {
                    inspections.add(new Proposal<>(index, inspection));
                  }
                } catch (DeltaspanException failure) {
                  // Any other failure may come from inside the exchange, which cannot continue.
                  if (failure.getCode() != ErrorCode.INVALID_INPUT
                      && failure.getCode() != ErrorCode.INPUT_LOST) {
                    throw failure;
                  }
                  failures.addFailure(index, failure);
                }
              }
              return inspections;
            },
            (_, records) -> {
              while (records.hasRemaining()) {
                receiveRecord(records);
              }
            },
            Inspection.class);
    Map<Integer, Inspection> othersByIndex = new HashMap<>();
    others.forEach(inspection -> othersByIndex.put(inspection.fileIndex(), inspection));
    return IntStream.range(0, files.size())
        .mapToObj(
            index ->
                Objects.requireNonNullElseGet(
                    othersByIndex.get(index), () -> assumed.apply(index).orElseThrow()))
        .toList();
  }

  private boolean isOwnFile(List<FileContent> files, int index) {
    FileContent file = files.get(index);
    return exchange.getRank()
        == (FileReaders.isShard(file)
            ? readers.selectRank(file, 0, index)
            : index % exchange.getWorkerCount());
  }

  /** Collective: returns the inspections of the files that all workers could decode together. */
  private Map<Integer, Inspection> decodeLargeFiles(List<FileContent> files) {
    long shareBytes =
        files.stream().mapToLong(FileContent::getSizeBytes).sum() / exchange.getWorkerCount();
    long minBytes = MIN_PARALLEL_SHARE_COUNT * Math.max(shareBytes, ParallelGzip.MIN_SEGMENT_BYTES);
    Map<Integer, Inspection> inspections = new HashMap<>();
    for (int index = 0; index < files.size(); index++) {
      if (files.get(index).getSizeBytes() > minBytes && !FileReaders.isShard(files.get(index))) {
        decodeTogether(index, files.get(index))
            .ifPresent(found -> inspections.put(found.fileIndex(), found));
      }
    }
    return inspections;
  }

  /** Collective. Without a result, one worker reads the file, and names any fault that it has. */
  private Optional<Inspection> decodeTogether(int fileIndex, FileContent file) {
    Optional<Long> firstBit =
        Collectives.computeOnce(exchange, () -> TextDecoder.findFirstGzipBlock(file), Long.class);
    if (firstBit.isEmpty()) {
      return Optional.empty();
    }
    FileLayout layout =
        Collectives.computeOnce(exchange, () -> detectTextLayout(file), FileLayout.class)
            .orElseThrow();
    worker.reportProgress("decompressing", 0);
    // Until their indexes in the file are known, the blocks have negative ones.
    IntArrayList sizes = new IntArrayList();
    BlockCutter cutter =
        new BlockCutter(
            (bytes, sizeBytes) -> {
              storeBlock(new BlockId(fileIndex, ~sizes.size()), bytes, sizeBytes);
              sizes.add(sizeBytes);
            });
    boolean isDecoded = ParallelGzip.decodeFile(exchange, file, firstBit.get(), cutter::write);
    DeferredFailures.runOnAll(exchange, cutter::finishText);
    List<int[]> sizesOfRank =
        Collectives.gatherAll(
            exchange, List.of(new Proposal<>(exchange.getRank(), sizes.toIntArray())), int[].class);
    List<Block> blocks = new ArrayList<>();
    for (int rank = 0; rank < sizesOfRank.size(); rank++) {
      for (int position = 0; position < sizesOfRank.get(rank).length; position++) {
        if (rank == exchange.getRank()) {
          SpillBuffer block =
              Objects.requireNonNull(ownBlocks.remove(new BlockId(fileIndex, ~position)));
          if (isDecoded) {
            ownBlocks.put(new BlockId(fileIndex, blocks.size()), block);
          } else {
            block.clear();
          }
        }
        blocks.add(new Block(rank, sizesOfRank.get(rank)[position]));
      }
    }
    return isDecoded
        ? Optional.of(new Inspection(fileIndex, layout, List.of(), blocks, false))
        : Optional.empty();
  }

  /** Tells all workers the layout of the first file, whose header the others may lack. */
  private Optional<FileLayout> shareFirstLayout(List<FileContent> files) {
    Optional<FileLayout> first =
        IntStream.range(0, files.size())
            .filter(index -> files.get(index).getSizeBytes() > 0)
            .boxed()
            .findFirst()
            .flatMap(
                index ->
                    Collectives.computeOnce(
                        exchange,
                        isOwnFile(files, index),
                        () -> detectTextLayout(files.get(index)),
                        FileLayout.class));
    first.ifPresent(layout -> detector = detector.withFirstPart(layout));
    return first;
  }

  private Optional<FileLayout> detectTextLayout(FileContent file) {
    byte[] head = file.readRange(0, SchemaResolver.HEAD_SIZE_BYTES);
    if (ParquetReader.isParquet(head)) {
      return Optional.empty();
    }
    if (TextDecoder.isEncoded(head)) {
      head =
          TextDecoder.decodeHead(
              file, SchemaResolver.HEAD_SIZE_BYTES, worker.getMemoryBudgetBytes());
    }
    return Optional.of(detector.detectLayout(file.getName(), head));
  }

  /** Reads a block that was sent to this worker. */
  byte[] readBlock(int fileIndex, int blockIndex) {
    return Objects.requireNonNull(ownBlocks.get(new BlockId(fileIndex, blockIndex))).readBytes();
  }

  private Inspection inspectFile(int fileIndex, FileContent file, Exchange.Outbox outbox) {
    byte[] head = file.readRange(0, SchemaResolver.HEAD_SIZE_BYTES);
    if (ParquetReader.isParquet(head)) {
      try (ParquetReader reader = new ParquetReader(file)) {
        FileLayout layout = reader.detectLayout(detector.columns());
        return new Inspection(
            fileIndex,
            layout,
            reader.listSlices(
                new SliceSizer(layout, detector.columns().getValues().attributes()), maxSliceBytes),
            null,
            false);
      }
    }
    if (!TextDecoder.isEncoded(head)) {
      return new Inspection(
          fileIndex, detector.detectLayout(file.getName(), head), List.of(), null, false);
    }
    BlockDistributor distributor = new BlockDistributor(fileIndex, file.getName(), outbox);
    BlockCutter cutter = new BlockCutter(distributor::sendBlock);
    TextDecoder.decodeFile(file, cutter, worker.getMemoryBudgetBytes());
    cutter.finishText();
    return distributor.createInspection(TextDecoder.isParallelZstd(file));
  }

  private void receiveRecord(ByteReader records) {
    BlockId id = new BlockId(records.getInt(), records.getInt());
    int sizeBytes = records.getInt();
    ByteBuffer block = partialBlocks.computeIfAbsent(id, _ -> ByteBuffer.allocate(sizeBytes));
    if (!block.put(records.getByteArray()).hasRemaining()) {
      partialBlocks.remove(id);
      storeBlock(id, block.array(), sizeBytes);
    }
  }

  private void storeBlock(BlockId id, byte[] content, int sizeBytes) {
    try {
      // The blocks of a node's workers take at most half of the space that other files leave.
      long nodeBytes = (store.getSpilledBytes() + sizeBytes) * worker.countNodeWorkers();
      long freeBytes = directory.freeBytes().getAsLong();
      if (nodeBytes > freeBytes) {
        throw createCapacityError(
            "it takes about %d bytes, and %d remain".formatted(nodeBytes, freeBytes));
      }
      ownBlocks.put(
          id, store.storeBytes(new ByteWriter(sizeBytes).putBytes(content, 0, sizeBytes)));
    } catch (SpillStore.FileException failure) {
      throw createCapacityError(failure.toString());
    }
  }

  private static DeltaspanException createCapacityError(String cause) {
    return new DeltaspanException(
        ErrorCode.INSUFFICIENT_CAPACITY,
        "the decompressed input does not fit the disk of a node: " + cause);
  }

  @Override
  public void close() {
    store.close();
  }

  /** Cuts text into blocks, after a line feed where there is one. */
  private static final class BlockCutter extends OutputStream {
    private final ObjIntConsumer<byte[]> consumer;
    private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);

    BlockCutter(ObjIntConsumer<byte[]> consumer) {
      this.consumer = consumer;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int done = 0; done < length; ) {
        int count = Math.min(length - done, block.remaining());
        block.put(bytes, offset + done, count);
        done += count;
        if (!block.hasRemaining()) {
          int end = BLOCK_BYTES;
          while (end > BLOCK_BYTES / 2 && block.get(end - 1) != '\n') {
            end--;
          }
          consumer.accept(block.array(), end);
          block.flip().position(end).compact();
        }
      }
    }

    void finishText() {
      if (block.position() > 0) {
        consumer.accept(block.array(), block.position());
      }
    }
  }

  /** Sends a file's blocks to the workers in turn. */
  private final class BlockDistributor {
    private final int fileIndex;
    private final String fileName;
    private final Exchange.Outbox outbox;
    private final List<Block> blocks = new ArrayList<>();
    private @Nullable FileLayout layout;

    BlockDistributor(int fileIndex, String fileName, Exchange.Outbox outbox) {
      this.fileIndex = fileIndex;
      this.fileName = fileName;
      this.outbox = outbox;
    }

    Inspection createInspection(boolean isParallelZstd) {
      return new Inspection(
          fileIndex,
          layout == null ? detector.detectLayout(fileName, new byte[0]) : layout,
          List.of(),
          blocks,
          isParallelZstd);
    }

    void sendBlock(byte[] bytes, int sizeBytes) {
      exchange.checkAborted();
      if (layout == null) {
        layout =
            detector.detectLayout(
                fileName,
                Arrays.copyOf(bytes, Math.min(sizeBytes, SchemaResolver.HEAD_SIZE_BYTES)));
      }
      int rank = (fileIndex + blocks.size()) % exchange.getWorkerCount();
      // The last record fills a frame, which the empty one after it sends, so no block stays
      // partial.
      for (int start = 0, end = sizeBytes % RECORD_BYTES;
          end <= sizeBytes;
          start = end, end += RECORD_BYTES) {
        outbox
            .beginRecord(rank)
            .putInt(fileIndex)
            .putInt(blocks.size())
            .putInt(sizeBytes)
            .putVarLong(end - start)
            .putBytes(bytes, start, end - start);
      }
      var _ = outbox.beginRecord(rank);
      blocks.add(new Block(rank, sizeBytes));
    }
  }
}
