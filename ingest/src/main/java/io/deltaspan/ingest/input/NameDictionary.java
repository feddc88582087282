package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.DeferredFailures;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.rows.EndpointColumns;
import io.deltaspan.tables.values.IdSpellings;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One worker's partition of the text ids of a load.
 *
 * <p>The engine knows a vertex by a 63-bit hash of its name, its key, so any node can compute where
 * a name's directory entry is, and the key does not depend on the workers or the row order. Every
 * name is sent to the owner of its key, which compares it with the name that it has for that key.
 * If two differ, all workers start again with the next seed: at 2^31 names that happens in one load
 * of five. When the cells exist, each cell's writer fetches the names of its vertices from the
 * owners, and stores them as one part.
 */
public final class NameDictionary {
  private static final int MAX_SEED_COUNT = 32;

  /** Slots of a sender's cache of recent names, which keeps a hub from flooding its owner. */
  private static final int CACHE_SLOT_COUNT = 1 << 11;

  private static final int BATCH_LENGTH = 256;
  private static final int ABSENT = -1;

  /** The buffer of the names doubles, and is copied when it does. */
  private static final int GROWTH_FACTOR = 3;

  /** The limit of that buffer, so that it can still double. */
  private static final long MAX_OWN_NAME_BYTES = 2_000_000_000;

  /** The names that a worker fetches for its cells at once take this share of its budget. */
  private static final int BUDGET_PER_FETCHED_BYTE = 8;

  /** The names of one cell may take this share of the budget. */
  private static final long BUDGET_PER_CELL_NAME_BYTE = 4 * VertexNames.WRITING_COPY_COUNT;

  /** A name follows its length, which has up to two bytes. */
  private static final int MAX_STORED_NAME_BYTES = EndpointColumns.MAX_NAME_BYTES + 2;

  private final Exchange exchange;
  private final LoadMemory memory;
  private final SpillStore store;
  private final int seed;
  private final Long2IntOpenHashMap offsetOfKey = new Long2IntOpenHashMap();

  /** The names that this worker owns, each after its length. */
  private ByteWriter names = new ByteWriter();

  /** Whether {@link #findRespelledId} has found every name of every worker to be a normal form. */
  private boolean isNormalized;

  /** Holds {@link #names} while the cells are built. */
  private final SpillBuffer storedNames;

  private final SortedMap<Integer, SpillBuffer> keysOfCell = new TreeMap<>();
  private final Map<Integer, Integer> keyCountOfCell = new HashMap<>();
  private boolean hasCollision;

  /** The received bytes that were dropped, after {@link #names} had filled the budget. */
  private long droppedBytes;

  private long longNameBytes;

  private NameDictionary(Exchange exchange, LoadMemory memory, int seed) {
    this.memory = memory;
    store = memory.store();
    storedNames = store.createBuffer();
    this.exchange = exchange;
    this.seed = seed;
    offsetOfKey.defaultReturnValue(ABSENT);
  }

  /** Partitions the ids in {@code chunks}, which it converts to names. A collective call. */
  static NameDictionary collectNames(
      Worker worker, LoadMemory memory, List<EndpointColumns> chunks) {
    Exchange exchange = worker.getExchange();
    chunks.forEach(EndpointColumns::convertToNames);
    for (int seed = 0; seed < MAX_SEED_COUNT; seed++) {
      NameDictionary dictionary = new NameDictionary(exchange, memory, seed);
      exchange.exchangeRecords(
          outbox -> {
            for (int index = 0; index < chunks.size(); index++) {
              exchange.checkAborted();
              worker.reportProgress("collecting text ids", (double) index / chunks.size());
              dictionary.sendNames(chunks.get(index), outbox);
            }
          },
          (_, records) -> dictionary.receiveNames(records.getBytes(records.getRemaining())));
      DeferredFailures.runOnAll(
          exchange,
          () -> dictionary.reserveNames(dictionary.names.getSize() + dictionary.droppedBytes));
      if (!Reductions.matchAny(exchange, dictionary.hasCollision)) {
        long[] countOfSize = new long[MAX_STORED_NAME_BYTES + 1];
        countNames(dictionary.names.getArray(), dictionary.names.getSize(), countOfSize);
        dictionary.measureNames(countOfSize);
        return dictionary;
      }
    }
    throw createError(
        "the hashes of two text ids collide under each of " + MAX_SEED_COUNT + " seeds");
  }

  /** Collective: partitions the names that {@link #splitNames} returned on any workers. */
  static NameDictionary restoreNames(
      Exchange exchange, LoadMemory memory, int seed, Iterator<ByteReader> frames) {
    NameDictionary dictionary = new NameDictionary(exchange, memory, seed);
    long[] countOfSize = new long[MAX_STORED_NAME_BYTES + 1];
    exchange.exchangeRecords(
        outbox ->
            frames.forEachRemaining(
                frame -> {
                  while (frame.hasRemaining()) {
                    byte[] name = frame.getByteArray();
                    long key = TextIds.computeKey(seed, name, 0, name.length);
                    outbox.beginRecord(dictionary.getOwner(key)).putByteArray(name);
                  }
                }),
        (_, records) -> {
          byte[] frame = records.getBytes(records.getRemaining());
          dictionary.storedNames.appendBytes(frame, 0, frame.length);
          countNames(frame, frame.length, countOfSize);
        });
    dictionary.measureNames(countOfSize);
    return dictionary;
  }

  private void receiveNames(byte[] frame) {
    if (names.getSize()
        > Math.min(MAX_OWN_NAME_BYTES, memory.budgets()[memory.rank()] / GROWTH_FACTOR)) {
      droppedBytes += frame.length;
      return;
    }
    memory.limitStore((long) GROWTH_FACTOR * (names.getSize() + frame.length));
    addNames(frame);
  }

  /** {@code sizeBytes} may count a dropped name more than once. */
  private void reserveNames(long sizeBytes) {
    if (droppedBytes > 0) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the text ids need up to %d MiB for one of the %d worker threads, but it can use %d MiB for them; shorten the ids, add nodes or raise the memory per node"
              .formatted(
                  Math.ceilDiv(GROWTH_FACTOR * sizeBytes, 1 << 20),
                  exchange.getWorkerCount(),
                  Math.min(GROWTH_FACTOR * MAX_OWN_NAME_BYTES, memory.budgets()[memory.rank()])
                      >> 20));
    }
    memory.limitStore(GROWTH_FACTOR * sizeBytes);
  }

  private static void countNames(byte[] bytes, int length, long[] countOfSize) {
    for (int start = 0, end; start < length; start = end) {
      end = findEnd(bytes, start);
      countOfSize[Math.min(end - start, MAX_STORED_NAME_BYTES)]++;
    }
  }

  /** Collective. */
  private void measureNames(long[] ownCountOfSize) {
    long[] countOfSize = exchange.allReduce(ownCountOfSize, Exchange.Reducer.SUM);
    long cellBytes = memory.budgetBytes() / BUDGET_PER_CELL_NAME_BYTE;
    long totalBytes = 0;
    long totalCount = 0;
    for (int size = MAX_STORED_NAME_BYTES; size > 0 && totalBytes < cellBytes; size--) {
      long count = Math.min(countOfSize[size], Math.ceilDiv(cellBytes - totalBytes, size));
      totalBytes += count * size;
      totalCount += count;
    }
    longNameBytes = Math.ceilDiv(totalBytes, Math.max(1, totalCount));
  }

  /**
   * Returns the mean size of as many of all workers' longest names as fill one cell, since they may
   * be neighbors.
   */
  long getLongNameBytes() {
    return longNameBytes;
  }

  public int getSeed() {
    return seed;
  }

  /** Returns this worker's names, each after its length, in pieces of about {@code sizeBytes}. */
  List<byte[]> splitNames(int sizeBytes) {
    byte[] bytes = storedNames.readBytes();
    List<byte[]> frames = new ArrayList<>();
    for (int start = 0, end = 0; end < bytes.length; start = end) {
      while (end < bytes.length && end - start < sizeBytes) {
        end = findEnd(bytes, end);
      }
      frames.add(Arrays.copyOfRange(bytes, start, end));
    }
    return frames;
  }

  /** Replaces the names in {@code chunks} by their keys. */
  void assignKeys(List<EndpointColumns> chunks) {
    storedNames.appendBytes(names.getArray(), 0, names.getSize());
    clearNames();
    chunks.forEach(chunk -> chunk.convertToKeys(seed));
  }

  /**
   * Returns the normal form of an id that has two spellings, if there is one. Each name that is not
   * normal goes to the owner of its normal form's key. A collective call, before {@link
   * #assignKeys}.
   */
  Optional<String> findRespelledId() {
    LongOpenHashSet receivedKeys = new LongOpenHashSet();
    SortedMap<Long, String> smallestMatch = new TreeMap<>();
    exchange.exchangeRecords(
        this::sendRespelledNames,
        (_, records) -> {
          while (records.hasRemaining()) {

            byte[] normal = records.getByteArray();
            long key = TextIds.computeKey(seed, normal, 0, normal.length);
            if (offsetOfKey.containsKey(key) || !receivedKeys.add(key)) {
              smallestMatch.put(key, new String(normal, StandardCharsets.UTF_8));
              smallestMatch.tailMap(smallestMatch.firstKey() + 1).clear();
            }
          }
        });
    isNormalized =
        !Reductions.matchAny(exchange, !receivedKeys.isEmpty() || !smallestMatch.isEmpty());
    return Collectives.selectFirst(
            exchange,
            smallestMatch.entrySet().stream()
                .map(match -> new Collectives.Proposal<>(match.getKey(), match.getValue()))
                .toList(),
            String.class)
        .map(Collectives.Proposal::value);
  }

  boolean isNormalized() {
    return isNormalized;
  }

  private void sendRespelledNames(Exchange.Outbox outbox) {
    byte[] bytes = names.getArray();
    for (int position = 0; position < names.getSize(); position = findEnd(bytes, position)) {
      int start = findStart(bytes, position);
      int end = findEnd(bytes, position);
      if (IdSpellings.mayBeRespelled(bytes, start, end)) {
        String name = new String(bytes, start, end - start, StandardCharsets.UTF_8);
        byte[] normal = IdSpellings.normalizeId(name).getBytes(StandardCharsets.UTF_8);
        if (!Arrays.equals(bytes, start, end, normal, 0, normal.length)) {
          outbox
              .beginRecord(getOwner(TextIds.computeKey(seed, normal, 0, normal.length)))
              .putByteArray(normal);
        }
      }
    }
  }

  /** Notes a cell that this worker writes. */
  public void addCell(CellTopology cell) {
    keysOfCell.put(cell.layout().cellIndex(), store.storeLongs(cell.vertexIds()));
    keyCountOfCell.put(cell.layout().cellIndex(), cell.vertexIds().length);
  }

  /** Writes the names of cell {@code c} as part {@code firstPart + c}. A collective call. */
  public TextIds writeNames(Worker worker, int firstPart) {
    List<SortedMap<Integer, SpillBuffer>> rounds = divideCells();
    memory.reserveBytes(
        2L * storedNames.getSize(), "storing the text ids", "shorten the ids, add nodes");
    long fetchedBytes =
        longNameBytes * keyCountOfCell.values().stream().mapToLong(count -> count).sum();
    memory.limitStore(2L * storedNames.getSize() + VertexNames.WRITING_COPY_COUNT * fetchedBytes);
    names = new ByteWriter(storedNames.getSize() + 1);
    addNames(storedNames.takeBytes());
    long roundCount = Reductions.maxValue(exchange, rounds.size());
    for (int round = 0; round < roundCount; round++) {
      writeCells(worker, firstPart, round < rounds.size() ? rounds.get(round) : new TreeMap<>());
    }
    clearNames();
    return new TextIds(seed, firstPart, isNormalized);
  }

  /** Groups the own cells so that the names of a group fit the budget. */
  private List<SortedMap<Integer, SpillBuffer>> divideCells() {
    List<SortedMap<Integer, SpillBuffer>> groups = new ArrayList<>();
    long freeBytes = 0;
    for (Map.Entry<Integer, SpillBuffer> cell : keysOfCell.entrySet()) {
      long cellBytes = longNameBytes * keyCountOfCell.getOrDefault(cell.getKey(), 0);
      if (groups.isEmpty() || cellBytes > freeBytes) {
        groups.add(new TreeMap<>());
        freeBytes = memory.budgetBytes() / BUDGET_PER_FETCHED_BYTE;
      }
      groups.getLast().put(cell.getKey(), cell.getValue());
      freeBytes -= cellBytes;
    }
    return groups;
  }

  /** Collective: writes the names of {@code cells}, whose values are their keys. */
  private void writeCells(Worker worker, int firstPart, SortedMap<Integer, SpillBuffer> cells) {
    Map<Integer, ByteReader> repliesOfOwner = fetchNames(cells.values());
    cells.forEach(
        (cellIndex, storedKeys) -> {
          long[] keys = storedKeys.takeLongs();
          ByteWriter bytes = new ByteWriter();
          int[] offsets = new int[keys.length + 1];
          for (int index = 0; index < keys.length; index++) {
            byte[] name =
                Objects.requireNonNull(repliesOfOwner.get(getOwner(keys[index]))).getByteArray();
            offsets[index + 1] = bytes.putBytes(name, 0, name.length).getSize();
          }
          worker.writePart(
              firstPart + cellIndex, new VertexNames(bytes.toByteArray(), offsets).encode());
        });
  }

  private void clearNames() {
    names = new ByteWriter();
    offsetOfKey.clear();
    offsetOfKey.trim();
  }

  private int getOwner(long key) {
    return Hashing.selectBucket(key, exchange.getWorkerCount());
  }

  private void sendNames(EndpointColumns chunk, Exchange.Outbox outbox) {
    long[] cachedKeys = new long[CACHE_SLOT_COUNT];
    int[] cachedStarts = new int[CACHE_SLOT_COUNT];
    int[] cachedEnds = new int[CACHE_SLOT_COUNT];
    chunk.forEachName(
        (bytes, start, end) -> {
          long key = TextIds.computeKey(seed, bytes, start, end);
          int slot = (int) key & (CACHE_SLOT_COUNT - 1);
          if (cachedKeys[slot] != key
              || !Arrays.equals(bytes, start, end, bytes, cachedStarts[slot], cachedEnds[slot])) {
            cachedKeys[slot] = key;
            cachedStarts[slot] = start;
            cachedEnds[slot] = end;
            outbox
                .beginRecord(getOwner(key))
                .putVarLong(end - start)
                .putBytes(bytes, start, end - start);
          }
        });
  }

  /** Works in batches, whose two cache misses per name overlap in loops of their own. */
  private void addNames(byte[] frame) {
    int[] positions = new int[BATCH_LENGTH + 1];
    long[] keys = new long[BATCH_LENGTH];
    int[] offsets = new int[BATCH_LENGTH];
    byte[] loadedBytes = new byte[BATCH_LENGTH];
    while (positions[0] < frame.length) {
      int count = 0;
      for (; count < BATCH_LENGTH && positions[count] < frame.length; count++) {
        positions[count + 1] = findEnd(frame, positions[count]);
        keys[count] =
            TextIds.computeKey(
                seed, frame, findStart(frame, positions[count]), positions[count + 1]);
      }
      for (int index = 0; index < count; index++) {
        offsets[index] = offsetOfKey.get(keys[index]);
      }
      for (int index = 0; index < count; index++) {
        loadedBytes[index] = names.getArray()[Math.max(0, offsets[index])];
      }
      for (int index = 0; index < count; index++) {
        addName(frame, positions[index], positions[index + 1], keys[index], offsets[index]);
      }
      positions[0] = positions[count];
    }
  }

  private void addName(byte[] frame, int position, int end, long key, int knownOffset) {
    int offset =
        knownOffset == ABSENT ? offsetOfKey.putIfAbsent(key, names.getSize()) : knownOffset;
    if (offset == ABSENT) {
      names.putBytes(frame, position, end - position);
    } else {
      byte[] known = names.getArray();
      hasCollision |= !Arrays.equals(frame, position, end, known, offset, findEnd(known, offset));
    }
  }

  private static int findStart(byte[] bytes, int offset) {
    return offset + (bytes[offset] < 0 ? 2 : 1);
  }

  /** Returns the end of the name whose length, of one or two bytes, is at {@code offset}. */
  private static int findEnd(byte[] bytes, int offset) {
    int low = bytes[offset];
    return low >= 0 ? offset + 1 + low : offset + 2 + ((low & 0x7f) | bytes[offset + 1] << 7);
  }

  /** Returns, by owner, the names of {@code keysOfCells} in their order. Collective. */
  private Map<Integer, ByteReader> fetchNames(Collection<SpillBuffer> keysOfCells) {
    Map<Integer, LongArrayList> requestsOfRank = new HashMap<>();
    exchange.exchangeRecords(
        outbox -> {
          for (SpillBuffer keys : keysOfCells) {
            for (long key : keys.readLongs()) {
              outbox.beginRecord(getOwner(key)).putLong(key);
            }
          }
        },
        (rank, records) -> {
          LongArrayList keys = requestsOfRank.computeIfAbsent(rank, _ -> new LongArrayList());
          while (records.hasRemaining()) {
            keys.add(records.getLong());
          }
        });
    Map<Integer, ByteWriter> replies = new HashMap<>();
    exchange.exchangeRecords(
        outbox ->
            requestsOfRank.forEach(
                (rank, keys) -> {
                  for (int index = 0; index < keys.size(); index++) {
                    int offset = offsetOfKey.get(keys.getLong(index));
                    int length = findEnd(names.getArray(), offset) - offset;
                    outbox.beginRecord(rank).putBytes(names.getArray(), offset, length);
                  }
                }),
        (owner, records) -> {
          byte[] frame = records.getBytes(records.getRemaining());
          replies.computeIfAbsent(owner, _ -> new ByteWriter()).putBytes(frame, 0, frame.length);
        });
    Map<Integer, ByteReader> readers = new Int2ObjectOpenHashMap<>();
    replies.forEach(
        (owner, reply) -> readers.put(owner, new ByteReader(reply.getArray(), 0, reply.getSize())));
    return readers;
  }
}
