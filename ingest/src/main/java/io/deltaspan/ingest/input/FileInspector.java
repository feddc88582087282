package io.deltaspan.ingest.input;

import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.ByteReader;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.ingest.input.Agreement.Proposal;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.edges.FileContent;
import io.deltaspan.tables.edges.FileLayout;
import io.deltaspan.tables.edges.LayoutDetector;
import io.deltaspan.tables.edges.ParquetReader;
import io.deltaspan.tables.edges.ParquetReader.Slice;
import io.deltaspan.tables.edges.TextDecoder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayInputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in finding out what each file is. The workers take the files in turn. A file
 * that can only be read from its start is decoded by its worker, which distributes the text in
 * blocks to all workers; they keep their blocks in the upload store until this is closed.
 */
final class FileInspector implements AutoCloseable {
  private static final int BLOCK_BYTES = 2 << 20;

  /** A record of a whole block would exceed the exchange's window, and stall its sender. */
  private static final int RECORD_BYTES = 64 << 10;

  /**
   * What all workers know of a file.
   *
   * @param slices the rows of a Parquet file
   * @param blockSizes the blocks of a decoded file's text, or null if the file is read as it is
   */
  record Inspection(
      int fileIndex, FileLayout layout, List<Slice> slices, int @Nullable [] blockSizes) {}

  private record BlockId(int fileIndex, int blockIndex) {}

  private final Worker worker;
  private final Exchange exchange;
  private final UploadStore store;
  private final Map<BlockId, UploadedChunk> ownBlocks = new HashMap<>();
  private final Map<BlockId, ByteBuffer> partialBlocks = new HashMap<>();
  private LayoutDetector detector;

  FileInspector(Worker worker, UploadStore store, LayoutDetector detector) {
    this.worker = worker;
    this.store = store;
    this.detector = detector;
    exchange = worker.getExchange();
  }

  static int getRankOfBlock(int fileIndex, int blockIndex, int workerCount) {
    return (fileIndex + blockIndex) % workerCount;
  }

  /** Returns the inspection of every file, in order. A collective call. */
  List<Inspection> inspectFiles(List<FileContent> files) {
    Agreement agreement = new Agreement(exchange);
    List<byte[]> inspections = new ArrayList<>();
    worker.reportProgress("opening files", 0);
    if (files.size() > 1) {
      shareFirstLayout(files);
    }
    exchange.exchangeRecords(
        outbox -> {
          for (int index = exchange.getRank();
              index < files.size() && !agreement.hasLocalFailure();
              index += exchange.getWorkerCount()) {
            exchange.checkAborted();
            try {
              inspections.add(Json.encode(inspectFile(index, files.get(index), outbox)));
            } catch (DeltaspanException failure) {
              // Any other failure may come from inside the exchange, which cannot continue.
              if (failure.getCode() != ErrorCode.INVALID_INPUT
                  && failure.getCode() != ErrorCode.INPUT_LOST) {
                throw failure;
              }
              agreement.addFailure(index, failure);
            }
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            receiveRecord(records);
          }
        });
    agreement.throwFirstFailure();
    return agreement.gatherAll(inspections).stream()
        .map(encoded -> Json.decode(encoded, Inspection.class))
        .sorted(Comparator.comparingInt(Inspection::fileIndex))
        .toList();
  }

  /** Tells all workers the layout of the first file, whose header the others may lack. */
  private void shareFirstLayout(List<FileContent> files) {
    Agreement agreement = new Agreement(exchange);
    List<Proposal> layouts = new ArrayList<>();
    if (exchange.getRank() == 0) {
      agreement.runDeferringFailure(
          0,
          () ->
              files.stream()
                  .filter(file -> file.getSizeBytes() > 0)
                  .findFirst()
                  .flatMap(this::detectTextLayout)
                  .ifPresent(layout -> layouts.add(new Proposal(0, Json.encode(layout)))));
    }
    agreement.throwFirstFailure();
    agreement
        .selectFirst(layouts)
        .map(layout -> Json.decode(layout.content(), FileLayout.class))
        .ifPresent(layout -> detector = detector.withFirstPart(layout));
  }

  private Optional<FileLayout> detectTextLayout(FileContent file) {
    byte[] head = file.readRange(0, LayoutDetector.HEAD_SIZE_BYTES);
    if (ParquetReader.isParquet(head)) {
      return Optional.empty();
    }
    if (TextDecoder.isEncoded(head)) {
      head =
          TextDecoder.decodeHead(
              file, LayoutDetector.HEAD_SIZE_BYTES, worker.getMemoryBudgetBytes());
    }
    return Optional.of(detector.detectLayout(file.getName(), head));
  }

  /** Reads a block that was sent to this worker. */
  byte[] readBlock(int fileIndex, int blockIndex) {
    UploadedChunk block = Objects.requireNonNull(ownBlocks.get(new BlockId(fileIndex, blockIndex)));
    byte[] bytes = new byte[block.sizeBytes()];
    store.readFully(block, 0, ByteBuffer.wrap(bytes));
    return bytes;
  }

  private Inspection inspectFile(int fileIndex, FileContent file, Exchange.Outbox outbox) {
    byte[] head = file.readRange(0, LayoutDetector.HEAD_SIZE_BYTES);
    if (ParquetReader.isParquet(head)) {
      try (ParquetReader reader = new ParquetReader(file)) {
        return new Inspection(
            fileIndex,
            reader.detectLayout(detector.columns()),
            reader.listSlices(ParquetReader.MAX_SLICE_ROW_COUNT),
            null);
      }
    }
    if (!TextDecoder.isEncoded(head)) {
      return new Inspection(
          fileIndex, detector.detectLayout(file.getName(), head), List.of(), null);
    }
    BlockDistributor distributor = new BlockDistributor(fileIndex, file.getName(), outbox);
    TextDecoder.decodeFile(file, distributor, worker.getMemoryBudgetBytes());
    return distributor.finishFile();
  }

  private void receiveRecord(ByteReader records) {
    BlockId id = new BlockId(records.getInt(), records.getInt());
    int sizeBytes = records.getInt();
    ByteBuffer block = partialBlocks.computeIfAbsent(id, _ -> ByteBuffer.allocate(sizeBytes));
    if (!block.put(records.getByteArray()).hasRemaining()) {
      partialBlocks.remove(id);
      storeBlock(id, block.array());
    }
  }

  private void storeBlock(BlockId id, byte[] content) {
    try {
      ownBlocks.put(
          id, store.storeChunk(new ByteArrayInputStream(content), UploadStore.createChunkId(), 0));
    } catch (DeltaspanException failure) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the decompressed input does not fit the disk of a node: " + failure.getMessage());
    }
  }

  @Override
  public void close() {
    store.deleteChunks(ownBlocks.values().stream().map(UploadedChunk::chunkId).toList());
  }

  /** Cuts a file's text into blocks, after a line feed where there is one, and sends them. */
  private final class BlockDistributor extends OutputStream {
    private final int fileIndex;
    private final String fileName;
    private final Exchange.Outbox outbox;
    private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    private final IntArrayList blockSizes = new IntArrayList();
    private @Nullable FileLayout layout;

    BlockDistributor(int fileIndex, String fileName, Exchange.Outbox outbox) {
      this.fileIndex = fileIndex;
      this.fileName = fileName;
      this.outbox = outbox;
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
          sendBlock(end);
        }
      }
    }

    Inspection finishFile() {
      sendBlock(block.position());
      return new Inspection(
          fileIndex, Objects.requireNonNull(layout), List.of(), blockSizes.toIntArray());
    }

    private void sendBlock(int sizeBytes) {
      exchange.checkAborted();
      if (layout == null) {
        byte[] head =
            Arrays.copyOf(block.array(), Math.min(sizeBytes, LayoutDetector.HEAD_SIZE_BYTES));
        layout = detector.detectLayout(fileName, head);
      }
      int rank = getRankOfBlock(fileIndex, blockSizes.size(), exchange.getWorkerCount());
      // The last record fills a frame, which the empty one after it sends, so no block stays
      // partial.
      for (int start = 0, end = sizeBytes % RECORD_BYTES;
          end <= sizeBytes;
          start = end, end += RECORD_BYTES) {
        outbox
            .beginRecord(rank)
            .putInt(fileIndex)
            .putInt(blockSizes.size())
            .putInt(sizeBytes)
            .putVarLong(end - start)
            .putBytes(block.array(), start, end - start);
      }
      var _ = outbox.beginRecord(rank);
      blockSizes.add(sizeBytes);
      block.flip().position(sizeBytes).compact();
    }
  }
}
