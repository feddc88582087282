package io.deltaspan.ingest.input;

import static io.deltaspan.tables.ContentDigest.BLOCK_BYTES;
import static io.deltaspan.tables.ContentDigest.WORD_COUNT;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.runtime.DeferredFailures;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.ContentDigest;
import io.deltaspan.tables.FileContent;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in the {@link ContentDigest} of a request's files. It hashes the blocks that
 * the worker's parser reads anyway, and then reads its share of the other blocks.
 */
public final class InputDigester {
  private static final int DUPLICATE = -1;

  private final Exchange exchange;
  private final LoadRequest request;
  private final InputReader.NodeContext context;
  private final List<SourceFile> files;
  private final Map<SourceFile, Integer> indexOfFile = new HashMap<>();

  /** The index among all blocks of each file's first, then the block count. */
  private final int[] firstBlocks;

  private final Map<Integer, long[]> digestOfBlock = new HashMap<>();

  /** The unfinished digest of a block of {@link #openFileIndex}, up to {@link #openOffset}. */
  private @Nullable MessageDigest openDigest;

  private int openFileIndex;
  private long openOffset;

  /** Collective: lists the files, and refuses an import whose copies differ between nodes. */
  public InputDigester(Exchange exchange, LoadRequest request, InputReader.NodeContext context) {
    this.exchange = exchange;
    this.request = request;
    this.context = context;
    files = new ImportListing(exchange, request, context).listFiles();
    new ImportCopyValidator(exchange, context).requireEqualCopies(files);
    firstBlocks = new int[files.size() + 1];
    for (int index = 0; index < files.size(); index++) {
      indexOfFile.merge(files.get(index), index, (_, _) -> DUPLICATE);
      long blockCount = Math.ceilDiv(files.get(index).sizeBytes(), BLOCK_BYTES);
      firstBlocks[index + 1] = Math.toIntExact(firstBlocks[index] + blockCount);
    }
  }

  /** Receives the bytes of a file from {@code offset} on; no other worker receives them. */
  @FunctionalInterface
  interface RangeListener {
    void acceptRange(long offset, byte[] bytes, int from, int to);
  }

  /** Returns the listed files of {@code selected}, the request for one table. */
  List<SourceFile> selectFiles(LoadRequest selected) {
    return files.stream()
        .filter(
            file ->
                selected.files().stream().limit(1).anyMatch(own -> own.change() == file.change()))
        .toList();
  }

  /** Returns the listener for the ranges of {@code file}. */
  RangeListener createListener(SourceFile file) {
    int index = indexOfFile.getOrDefault(file, DUPLICATE);
    return index == DUPLICATE
        ? (_, _, _, _) -> {}
        : (offset, bytes, from, to) -> hashRange(index, offset, bytes, from, to);
  }

  private void hashRange(int fileIndex, long offset, byte[] bytes, int from, int to) {
    if (fileIndex != openFileIndex || offset != openOffset) {
      openDigest = null;
    }
    openFileIndex = fileIndex;
    openOffset = offset;
    for (int start = from, length; start < to; start += length) {
      int block = (int) (openOffset / BLOCK_BYTES);
      long blockEnd = Math.min(files.get(fileIndex).sizeBytes(), (block + 1L) * BLOCK_BYTES);
      if (openOffset % BLOCK_BYTES == 0) {
        openDigest = ContentDigest.startBlock(fileIndex, block);
      }
      length = (int) Math.min(to - start, blockEnd - openOffset);
      openOffset += length;
      if (openDigest != null) {
        openDigest.update(bytes, start, length);
        if (openOffset == blockEnd) {
          digestOfBlock.put(firstBlocks[fileIndex] + block, ContentDigest.finishBlock(openDigest));
        }
      }
    }
  }

  /** Collective: hashes each remaining block on a worker whose node stores it, if there is one. */
  public LoadFingerprint computeFingerprint() {
    int blockCount = firstBlocks[files.size()];
    // The sum of the digests, and then a bit for each block in it.
    long[] words = Arrays.copyOf(sumOwnDigests(), WORD_COUNT + Math.ceilDiv(blockCount, Long.SIZE));
    digestOfBlock.keySet().forEach(block -> words[WORD_COUNT + block / Long.SIZE] |= 1L << block);
    long[] totals = exchange.allReduce(words, Exchange.Reducer.SUM);
    long[] sum = Arrays.copyOf(totals, WORD_COUNT);
    BitSet hashedBlocks = BitSet.valueOf(Arrays.copyOfRange(totals, WORD_COUNT, totals.length));
    if (hashedBlocks.cardinality() < blockCount) {
      DeferredFailures.runOnAll(exchange, () -> hashOtherBlocks(hashedBlocks));
      sum = exchange.allReduce(sumOwnDigests(), Exchange.Reducer.SUM);
    }
    return LoadFingerprint.create(ContentDigest.formatWords(sum), request, files);
  }

  private long[] sumOwnDigests() {
    return digestOfBlock.values().stream().reduce(new long[WORD_COUNT], ContentDigest::addWords);
  }

  private void hashOtherBlocks(BitSet hashedBlocks) {
    FileReaders readers = new FileReaders(context.nodeIdOfRank());
    int counter = 0;
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      FileContent file = files.get(fileIndex).openContent(context);
      for (int block = hashedBlocks.nextClearBit(firstBlocks[fileIndex]);
          block < firstBlocks[fileIndex + 1];
          block = hashedBlocks.nextClearBit(block + 1), counter++) {
        int indexInFile = block - firstBlocks[fileIndex];
        if (readers.selectRank(file, (long) indexInFile * BLOCK_BYTES, counter)
            == exchange.getRank()) {
          exchange.checkAborted();
          digestOfBlock.put(block, ContentDigest.digestBlock(file, fileIndex, indexInFile));
        }
      }
    }
  }
}
