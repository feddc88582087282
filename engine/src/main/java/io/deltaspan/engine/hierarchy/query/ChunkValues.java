package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.Hashing;
import io.deltaspan.engine.hierarchy.PartBroadcast;
import io.deltaspan.engine.hierarchy.query.LevelDataflow.ValueKey;
import io.deltaspan.format.PartSource;
import io.deltaspan.runtime.ValueFetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;

/**
 * The chunks of a {@link PartBroadcast}, as values of the {@link LevelDataflow}
 * (journal/top-broadcast.md). The <em>receivers</em> of a part relay each chunk along a tree. A
 * receiver's parent has the same index, except that the lowest digit in which it differs from the
 * root's is the root's. All trees thus use the same few links, and the roots rotate, so every
 * receiver sends about as much as it receives.
 *
 * <p>A key has the part as its group, the requester's index as its source, and the chunk as its
 * output. Its owners are the requester's ancestors, and then the requester, which reads the part.
 */
final class ChunkValues {
  /** The level of the keys of the top graph's cores. */
  static final int CORE_LEVEL = -2;

  /** The level of the keys of the groups' programs. */
  static final int PROGRAM_LEVEL = -3;

  private static final int RADIX = 4;

  /** The roots are the first receivers, so that a few readers involve few other nodes. */
  private static final int MAX_ROOT_COUNT = RADIX * RADIX;

  /** A root connects to the part's replica nodes, so a small part has few roots. */
  private static final int CHUNKS_PER_ROOT = 4;

  private static final int MAX_READ_COUNT = 16;

  private final int level;
  private final int nodeId;
  private final PartSource indexParts;
  private final ValueFetcher fetcher;
  private final IntFunction<int[]> receiverFunction;
  private final Map<Integer, IntArrayList> receiverIdsByPart = new ConcurrentHashMap<>();
  private final Semaphore reads = new Semaphore(MAX_READ_COUNT);
  private final FutureCache<ValueKey, byte[]> relayedChunks = new FutureCache<>();

  /** {@code receiverFunction} lists the distinct receivers of a part, the same on all nodes. */
  ChunkValues(
      int level,
      int nodeId,
      PartSource indexParts,
      ValueFetcher fetcher,
      IntFunction<int[]> receiverFunction) {
    this.level = level;
    this.nodeId = nodeId;
    this.indexParts = indexParts;
    this.fetcher = fetcher;
    this.receiverFunction = receiverFunction;
  }

  PartBroadcast getBroadcast() {
    return new PartBroadcast(
        (part, chunk) -> {
          ValueKey key = createOwnKey(part, chunk);
          boolean hasChildren = key.source() % RADIX == findRoot(key) % RADIX;
          return hasChildren ? relayedChunks.getFuture(key, this::fetchChunk) : fetchChunk(key);
        });
  }

  /** Only the requester calls this. */
  int[] listOwnerIds(ValueKey key) {
    IntArrayList receiverIds = getReceiverIds(key.group());
    IntArrayList ownerIds = new IntArrayList();
    int index = key.source();
    if (index == receiverIds.size()) {
      index = Hashing.selectBucket(nodeId, receiverIds.size());
      ownerIds.add(receiverIds.getInt(index));
    }
    int root = findRoot(key);
    for (int modulus = RADIX; index != root; modulus *= RADIX) {
      int ancestor = index - index % modulus + root % modulus;
      if (ancestor != index && ancestor < receiverIds.size()) {
        index = ancestor;
        ownerIds.add(receiverIds.getInt(index));
      }
    }
    ownerIds.add(nodeId);
    return ownerIds.toIntArray();
  }

  CompletableFuture<byte[]> computeValue(ValueKey key) {
    ValueKey ownKey = createOwnKey(key.group(), key.output());
    return key.equals(ownKey)
        ? CompletableFuture.supplyAsync(() -> readChunk(key), Thread::startVirtualThread)
        : relayedChunks.getFuture(ownKey, this::fetchChunk);
  }

  /** A node that is no receiver has the index after the last one. */
  private ValueKey createOwnKey(int part, int chunk) {
    IntArrayList receiverIds = getReceiverIds(part);
    int index = receiverIds.indexOf(nodeId);
    return new ValueKey(level, part, index >= 0 ? index : receiverIds.size(), chunk);
  }

  private IntArrayList getReceiverIds(int part) {
    return receiverIdsByPart.computeIfAbsent(
        part, _ -> IntArrayList.wrap(receiverFunction.apply(part)));
  }

  private int findRoot(ValueKey key) {
    int rootCount = Math.min(MAX_ROOT_COUNT, getReceiverIds(key.group()).size());
    return (Hashing.selectBucket(key.group(), rootCount) + key.output() / CHUNKS_PER_ROOT)
        % rootCount;
  }

  private CompletableFuture<byte[]> fetchChunk(ValueKey key) {
    return fetcher.fetchValue(key.pack());
  }

  private byte[] readChunk(ValueKey key) {
    reads.acquireUninterruptibly();
    try {
      return PartBroadcast.readChunk(indexParts, key.group(), key.output());
    } finally {
      reads.release();
    }
  }

  void close() {
    relayedChunks.close();
  }
}
