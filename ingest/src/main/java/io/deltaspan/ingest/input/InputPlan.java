package io.deltaspan.ingest.input;

import io.deltaspan.ingest.input.FileInspector.Inspection;
import io.deltaspan.tables.ContentDigest;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.parquet.ParquetReader.Slice;
import io.deltaspan.tables.schema.FileLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * The files of a load, cut into chunks that each have one worker. Equal on all workers. A chunk
 * goes to a node that stores it, unless the workers of those nodes already have their share.
 */
final class InputPlan {
  private static final int MIN_CHUNK_BYTES = 256 << 10;

  /**
   * The arrays of such a chunk stay in the cache, and are too small to make the heap grow. Four of
   * them are a <em>run</em> of whole blocks of the {@link ContentDigest}, which one worker reads.
   */
  private static final int PREFERRED_CHUNK_BYTES = 3 * ContentDigest.BLOCK_BYTES / 4;

  /** A smaller share is cut evenly, and not into runs. */
  private static final int MIN_RUNS_PER_WORKER = 4;

  /** Every worker holds the whole plan, so chunks grow beyond this count. */
  private static final int PREFERRED_MAX_CHUNK_COUNT = 1 << 15;

  private static final int MAX_CHUNK_BYTES = 16 << 20;

  /** Parsing takes up to 8 bytes per byte of a chunk, and a quarter of the budget at most. */
  private static final int BUDGET_PER_CHUNK_BYTE = 32;

  private static final int CHUNKS_PER_WORKER = 8;
  private static final int UNASSIGNED = -1;

  /**
   * A byte range of a file's text, or a Parquet slice. Chunk indexes follow the order of the input.
   *
   * @param indexInFile the index of the slice or of the decoded block, where there are any
   */
  record Chunk(int index, int fileIndex, int indexInFile, long offset, long sizeBytes) {}

  private final List<FileContent> files;
  private final List<Inspection> inspections;
  private final List<Chunk> chunks = new ArrayList<>();
  private final int[] rankOfChunk;

  /** Whether text is cut at the multiples of a chunk size that fits the digest's blocks. */
  private final boolean hasRuns;

  /** The index of each file's first chunk, then the chunk count. */
  private final int[] firstChunkIndexes;

  InputPlan(
      List<FileContent> files, List<Inspection> inspections, int[] nodeIdOfRank, long budgetBytes) {
    this.files = files;
    this.inspections = new ArrayList<>(inspections);
    firstChunkIndexes = new int[files.size() + 1];
    long totalBytes = files.stream().mapToLong(FileContent::getSizeBytes).sum();
    long shareBytes = Math.ceilDiv(totalBytes, nodeIdOfRank.length);
    long maxChunkBytes = chooseMaxChunkSize(totalBytes, budgetBytes);
    hasRuns =
        maxChunkBytes >= PREFERRED_CHUNK_BYTES
            && shareBytes >= MIN_RUNS_PER_WORKER * 4 * maxChunkBytes;
    long chunkBytes =
        hasRuns
            ? Math.max(PREFERRED_CHUNK_BYTES, maxChunkBytes & -ContentDigest.BLOCK_BYTES)
            : divideShare(shareBytes, maxChunkBytes);
    for (Inspection inspection : inspections) {
      cutFile(inspection, chunkBytes);
      firstChunkIndexes[inspection.fileIndex() + 1] = chunks.size();
    }
    rankOfChunk = assignRanks(nodeIdOfRank);
  }

  int getFileCount() {
    return files.size();
  }

  FileContent getFile(int fileIndex) {
    return files.get(fileIndex);
  }

  Inspection getInspection(int fileIndex) {
    return inspections.get(fileIndex);
  }

  FileLayout getLayout(int fileIndex) {
    return inspections.get(fileIndex).layout();
  }

  void markDecimalComma(int fileIndex) {
    Inspection old = inspections.get(fileIndex);
    inspections.set(
        fileIndex,
        new Inspection(
            fileIndex,
            old.layout().withDecimalComma(),
            old.slices(),
            old.blocks(),
            old.isParallelZstd()));
  }

  List<Chunk> getChunks() {
    return chunks;
  }

  int getRank(Chunk chunk) {
    return rankOfChunk[chunk.index()];
  }

  /** Returns the index of the file's first chunk; the chunk count for the index after the last. */
  int getFirstChunkIndex(int fileIndex) {
    return firstChunkIndexes[fileIndex];
  }

  boolean isLastOfFile(Chunk chunk) {
    return chunk.index() + 1 == firstChunkIndexes[chunk.fileIndex() + 1];
  }

  private static long chooseMaxChunkSize(long totalBytes, long budgetBytes) {
    long preferredBytes = Math.max(PREFERRED_CHUNK_BYTES, totalBytes / PREFERRED_MAX_CHUNK_COUNT);
    return Math.clamp(
        Math.min(preferredBytes, budgetBytes / BUDGET_PER_CHUNK_BYTE),
        MIN_CHUNK_BYTES,
        MAX_CHUNK_BYTES);
  }

  /** Returns a size at which each worker gets the same number of chunks. */
  private static long divideShare(long shareBytes, long maxChunkBytes) {
    long chunkCount = Math.max(CHUNKS_PER_WORKER, Math.ceilDiv(shareBytes, maxChunkBytes));
    return Math.max(MIN_CHUNK_BYTES, Math.ceilDiv(shareBytes, chunkCount));
  }

  private void cutFile(Inspection inspection, long chunkBytes) {
    int fileIndex = inspection.fileIndex();
    List<FileInspector.Block> blocks = inspection.blocks();
    if (inspection.layout().dialect() == FileLayout.Dialect.PARQUET) {
      for (Slice slice : inspection.slices()) {
        addChunk(fileIndex, slice.offset(), slice.sizeBytes());
      }
    } else if (blocks != null) {
      long offset = 0;
      for (FileInspector.Block block : blocks) {
        addChunk(fileIndex, offset, block.sizeBytes());
        offset += block.sizeBytes();
      }
    } else if (files.get(fileIndex) instanceof UploadedFile file) {
      file.getChunksByOffset()
          .forEach((offset, upload) -> cutRange(fileIndex, offset, upload.sizeBytes(), chunkBytes));
    } else {
      cutRange(fileIndex, 0, files.get(fileIndex).getSizeBytes(), chunkBytes);
    }
  }

  private void cutRange(int fileIndex, long offset, long sizeBytes, long chunkBytes) {
    long count = Math.max(1, Math.round((double) sizeBytes / chunkBytes));
    long stepBytes = Math.ceilDiv(sizeBytes, count);
    for (long start = offset, end; start < offset + sizeBytes; start = end) {
      end =
          Math.min(
              offset + sizeBytes,
              hasRuns ? start - start % chunkBytes + chunkBytes : start + stepBytes);
      addChunk(fileIndex, start, end - start);
    }
  }

  /** Returns whether {@code chunk} goes to the worker of the chunk before it. */
  private boolean continuesRun(Chunk chunk) {
    Inspection inspection = getInspection(chunk.fileIndex());
    return hasRuns
        && inspection.blocks() == null
        && inspection.slices().isEmpty()
        && chunk.offset() % ContentDigest.BLOCK_BYTES != 0;
  }

  private void addChunk(int fileIndex, long offset, long sizeBytes) {
    int indexInFile = chunks.size() - firstChunkIndexes[fileIndex];
    chunks.add(new Chunk(chunks.size(), fileIndex, indexInFile, offset, sizeBytes));
  }

  private int[] assignRanks(int[] nodeIdOfRank) {
    int workerCount = nodeIdOfRank.length;
    long[] assignedBytes = new long[workerCount];
    Comparator<Integer> leastLoaded =
        Comparator.<Integer>comparingLong(rank -> assignedBytes[rank]).thenComparing(rank -> rank);
    FileReaders readers = new FileReaders(nodeIdOfRank);
    long shareBytes = chunks.stream().mapToLong(Chunk::sizeBytes).sum() / workerCount;
    int[] ranks = new int[chunks.size()];
    for (Chunk chunk : chunks) {
      List<FileInspector.Block> blocks = getInspection(chunk.fileIndex()).blocks();
      FileContent file = files.get(chunk.fileIndex());
      int rank =
          continuesRun(chunk)
              ? ranks[chunk.index() - 1]
              : blocks != null
                  ? blocks.get(chunk.indexInFile()).rank()
                  : readers.listLocalRanks(file, chunk.offset() + chunk.sizeBytes() / 2).stream()
                      .min(leastLoaded)
                      .filter(
                          local ->
                              FileReaders.isShard(file)
                                  || assignedBytes[local]
                                      <= Math.max(0, shareBytes - chunk.sizeBytes() / 2))
                      .orElse(UNASSIGNED);
      ranks[chunk.index()] = rank;
      if (rank != UNASSIGNED) {
        assignedBytes[rank] += chunk.sizeBytes();
      }
    }
    PriorityQueue<Integer> queue = new PriorityQueue<>(leastLoaded);
    IntStream.range(0, workerCount).forEach(queue::add);
    for (Chunk chunk : chunks) {
      if (ranks[chunk.index()] == UNASSIGNED) {
        int rank = queue.remove();
        for (int index = chunk.index();
            index == chunk.index() || (index < ranks.length && continuesRun(chunks.get(index)));
            index++) {
          ranks[index] = rank;
          assignedBytes[rank] += chunks.get(index).sizeBytes();
        }
        queue.add(rank);
      }
    }
    return ranks;
  }
}
