package io.deltaspan.runtime;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Json;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Collective calls on typed values, which travel as JSON, and on keys. No result depends on the
 * order in which messages arrive.
 */
public final class Collectives {
  /** The most keys that a {@link Responder} gets at once. */
  public static final int QUERY_BATCH_LENGTH = 1024;

  /** A worker's candidate; the one with the lowest {@code order} wins. */
  public record Proposal<T>(long order, T value) {}

  /** Answers keys in batches, in which the cache misses of its lookups overlap. */
  @FunctionalInterface
  public interface Responder {
    /** Replaces each of the first {@code count} keys by its answer. */
    void answerKeys(long[] keys, int count);
  }

  /** Handles the indexes from {@code start} to {@code end - 1}, possibly none. */
  @FunctionalInterface
  public interface SliceAction {
    void handleSlice(int start, int end);
  }

  private Collectives() {}

  /** Returns, on all workers, the first of all workers' {@code proposals}. */
  public static <T> Optional<Proposal<T>> selectFirst(
      Exchange exchange, List<Proposal<T>> proposals, Class<T> type) {
    long[] operand =
        proposals.stream()
            .min(Comparator.comparingLong(Proposal::order))
            .map(Collectives::encodeProposal)
            .orElse(new long[0]);
    long[] first =
        exchange.allReduce(
            operand,
            (left, right) ->
                right.length == 0 || (left.length > 0 && Arrays.compare(left, right) <= 0)
                    ? left
                    : right.clone());
    return decodeProposals(first, type).stream().findFirst();
  }

  /** Returns the values of all workers' {@code proposals} by ascending order, which is unique. */
  public static <T> List<T> gatherAll(
      Exchange exchange, List<Proposal<T>> proposals, Class<T> type) {
    return decodeValues(
        exchange.allReduce(encodeProposals(proposals), Collectives::concatenate), type);
  }

  static long[] encodeProposals(List<? extends Proposal<?>> proposals) {
    return proposals.stream()
        .map(Collectives::encodeProposal)
        .flatMapToLong(Arrays::stream)
        .toArray();
  }

  /** Returns the values of concatenated results of {@link #encodeProposals}, by ascending order. */
  static <T> List<T> decodeValues(long[] words, Class<T> type) {
    return decodeProposals(words, type).stream()
        .sorted(Comparator.comparingLong(Proposal::order))
        .map(Proposal::value)
        .toList();
  }

  /** Returns the values of all workers, ascending. */
  public static long[] gatherSorted(Exchange exchange, long[] values) {
    long[] gathered = exchange.allReduce(values, Collectives::concatenate);
    Arrays.sort(gathered);
    return gathered;
  }

  /** Runs {@code supplier} on one worker, and returns its value or throws its failure on all. */
  public static <T> Optional<T> computeOnce(
      Exchange exchange, Supplier<Optional<T>> supplier, Class<T> type) {
    return computeOnce(exchange, exchange.getRank() == 0, supplier, type);
  }

  /** Like the other form, on the one worker that {@code isSelected}. */
  public static <T> Optional<T> computeOnce(
      Exchange exchange, boolean isSelected, Supplier<Optional<T>> supplier, Class<T> type) {
    List<Proposal<T>> proposals = new ArrayList<>();
    DeferredFailures failures = new DeferredFailures(exchange);
    if (isSelected) {
      failures.runAction(
          0, () -> supplier.get().ifPresent(value -> proposals.add(new Proposal<>(0, value))));
    }
    return failures.gatherAll(proposals, type).stream().findFirst();
  }

  /** Calls {@code action} for slices of {@code [0, count)}, equally often on all workers. */
  public static void forEachSlice(
      Exchange exchange, int count, int sliceLength, SliceAction action) {
    long maxCount = Reductions.maxValue(exchange, count);
    for (long start = 0; start < maxCount; start += sliceLength) {
      action.handleSlice((int) Math.min(start, count), (int) Math.min(start + sliceLength, count));
    }
  }

  /**
   * Sends each of the first {@code count} keys to its element of {@code ranks}, and replaces it by
   * the answer, in two supersteps. {@code responder} gets the keys by ascending sender and index.
   */
  public static void queryOwners(
      Exchange exchange, long[] keys, int[] ranks, int count, Responder responder) {
    int workerCount = exchange.getWorkerCount();
    int[] offsets = new int[workerCount + 1];
    for (int index = 0; index < count; index++) {
      offsets[ranks[index] + 1]++;
    }
    for (int rank = 0; rank < workerCount; rank++) {
      offsets[rank + 1] += offsets[rank];
    }
    long[] grouped = new long[count];
    int[] cursors = offsets.clone();
    for (int index = 0; index < count; index++) {
      grouped[cursors[ranks[index]]++] = keys[index];
    }
    var _ = answerGroups(exchange, grouped, offsets, cursors, count, responder);
    for (int index = 0; index < count; index++) {
      keys[index] = grouped[offsets[ranks[index]]++];
    }
  }

  /**
   * Like {@link #queryOwners}, for the keys from {@code offsets[rank]} up to {@code ends[rank]}.
   * Returns the largest {@code remainingCount} of all workers, which counts the keys of this call
   * and of later ones. If that is 0, the call takes one superstep.
   */
  public static long answerGroups(
      Exchange exchange,
      long[] keys,
      int[] offsets,
      int[] ends,
      long remainingCount,
      Responder responder) {
    int workerCount = exchange.getWorkerCount();
    SortedMap<Integer, List<byte[]>> requests = new TreeMap<>();
    long maxCount =
        exchange
            .runSuperstep(
                outbox -> {
                  // Each worker starts with another destination, so that no receiver gets all
                  // senders at
                  // once.
                  for (int step = 0; step < workerCount; step++) {
                    int rank = (exchange.getRank() + step) % workerCount;
                    int end = ends[rank];
                    for (int start = offsets[rank]; start < end; start += QUERY_BATCH_LENGTH) {
                      outbox
                          .beginRecord(rank)
                          .putPackedLongs(keys, start, Math.min(end, start + QUERY_BATCH_LENGTH));
                    }
                  }
                  return new long[] {remainingCount};
                },
                (rank, records) ->
                    requests
                        .computeIfAbsent(rank, _ -> new ArrayList<>())
                        .add(records.getBytes(records.getRemaining())),
                Exchange.Reducer.MAX)[0];
    if (maxCount == 0) {
      return 0;
    }
    int[] cursors = offsets.clone();
    long[] batch = new long[QUERY_BATCH_LENGTH];
    // All answers exist before the first is sent: sending in rank order would queue every worker
    // at the same receiver.
    List<Map.Entry<Integer, ByteWriter>> answers = new ArrayList<>();
    requests.forEach(
        (rank, frames) -> {
          for (byte[] frame : frames) {
            ByteWriter output = new ByteWriter(frame.length / 2);
            for (ByteReader input = new ByteReader(frame); input.hasRemaining(); ) {
              int length = input.getVarInt();
              input.getPackedBlocks(batch, 0, length);
              responder.answerKeys(batch, length);
              output.putPackedLongs(batch, 0, length);
            }
            answers.add(Map.entry(rank, output));
          }
          frames.clear();
        });
    answers.sort(
        Comparator.comparingInt(
            answer -> Math.floorMod(answer.getKey() - exchange.getRank(), workerCount)));
    exchange.exchangeRecords(
        outbox ->
            answers.forEach(
                answer ->
                    outbox
                        .beginRecord(answer.getKey())
                        .putBytes(answer.getValue().getArray(), 0, answer.getValue().getSize())),
        (rank, records) -> {
          while (records.hasRemaining()) {
            int length = records.getVarInt();
            records.getPackedBlocks(keys, cursors[rank], length);
            cursors[rank] += length;
          }
        });
    return maxCount;
  }

  /** The {@link Exchange.Reducer} that appends; its result's order varies from run to run. */
  public static long[] concatenate(long[] left, long[] right) {
    long[] both = Arrays.copyOf(left, left.length + right.length);
    System.arraycopy(right, 0, both, left.length, right.length);
    return both;
  }

  /** Returns the order, the length of the value's JSON, and its bytes. */
  private static long[] encodeProposal(Proposal<?> proposal) {
    byte[] content = Json.encode(proposal.value());
    long[] words = new long[2 + Math.ceilDiv(content.length, Long.BYTES)];
    ByteBuffer.allocate(words.length * Long.BYTES)
        .putLong(proposal.order())
        .putLong(content.length)
        .put(content)
        .rewind()
        .asLongBuffer()
        .get(words);
    return words;
  }

  private static <T> List<Proposal<T>> decodeProposals(long[] words, Class<T> type) {
    ByteBuffer buffer = ByteBuffer.allocate(words.length * Long.BYTES);
    buffer.asLongBuffer().put(words);
    List<Proposal<T>> proposals = new ArrayList<>();
    while (buffer.hasRemaining()) {
      long order = buffer.getLong();
      byte[] content = new byte[(int) buffer.getLong()];
      buffer.get(content).position(Math.ceilDiv(buffer.position(), Long.BYTES) * Long.BYTES);
      proposals.add(new Proposal<>(order, Json.decode(content, type)));
    }
    return proposals;
  }
}
