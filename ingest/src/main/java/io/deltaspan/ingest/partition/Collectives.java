package io.deltaspan.ingest.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;

/** The communication patterns of the load. Results do not depend on the order of arrival. */
final class Collectives {
  /** Appends request number {@code requestIndex} to {@code output}. */
  @FunctionalInterface
  interface RequestWriter {
    void writeRequest(int requestIndex, ByteWriter output);
  }

  /** Answers requests in batches, so that it can separate decoding from random accesses. */
  @FunctionalInterface
  interface Responder {
    /** Consumes from 1 to {@code answers.length} requests, and returns their number. */
    int answerRequests(ByteReader requests, long[] answers);

    /** Adapts a function that consumes and answers one request. */
    static Responder forEachRequest(ToLongFunction<ByteReader> function) {
      return (requests, answers) -> {
        int count = 0;
        while (count < answers.length && requests.hasRemaining()) {
          answers[count++] = function.applyAsLong(requests);
        }
        return count;
      };
    }
  }

  /** Handles the indexes from {@code start} to {@code end - 1}, possibly none. */
  @FunctionalInterface
  interface SliceAction {
    void handleSlice(int start, int end);
  }

  static final int VALUES_PER_RECORD = 256;

  private Collectives() {}

  /** Calls {@code action} for slices of {@code [0, count)}, equally often on all workers. */
  static void forEachSlice(Exchange exchange, int count, int sliceLength, SliceAction action) {
    long maxCount = exchange.allReduce(new long[] {count}, Exchange.Reducer.MAX)[0];
    for (long start = 0; start < maxCount; start += sliceLength) {
      action.handleSlice((int) Math.min(start, count), (int) Math.min(start + sliceLength, count));
    }
  }

  /** Returns the values of all workers, ascending. */
  static long[] gatherSorted(Exchange exchange, long[] values) {
    long[] gathered =
        exchange.allReduce(
            values,
            (accumulator, operand) -> {
              long[] merged = Arrays.copyOf(accumulator, accumulator.length + operand.length);
              System.arraycopy(operand, 0, merged, accumulator.length, operand.length);
              return merged;
            });
    Arrays.sort(gathered);
    return gathered;
  }

  /** Runs one superstep and returns the received frames by ascending sender rank. */
  private static SortedMap<Integer, List<ByteReader>> collectFrames(
      Exchange exchange, Consumer<Exchange.Outbox> producer) {
    SortedMap<Integer, List<ByteReader>> frames = new TreeMap<>();
    exchange.exchangeRecords(
        producer,
        (senderRank, records) ->
            frames
                .computeIfAbsent(senderRank, _ -> new ArrayList<>())
                .add(new ByteReader(records.getBytes(records.getRemaining()))));
    return frames;
  }

  /**
   * Sends each request to its rank and returns the answers, in two supersteps. {@code responder}
   * gets the requests by ascending sender rank and then request index.
   */
  static long[] queryOwners(
      Exchange exchange,
      int requestCount,
      IntUnaryOperator rankOfRequest,
      RequestWriter writer,
      Responder responder) {
    Grouping byRank = Grouping.groupIndexes(requestCount, exchange.getWorkerCount(), rankOfRequest);
    SortedMap<Integer, List<ByteReader>> requests =
        collectFrames(exchange, outbox -> sendRequests(outbox, exchange.getRank(), byRank, writer));
    long[] answers = new long[requestCount];
    int[] order = byRank.indexes();
    int[] cursors = byRank.offsets();
    exchange.exchangeRecords(
        outbox -> requests.forEach((rank, frames) -> sendAnswers(outbox, rank, frames, responder)),
        (senderRank, records) -> {
          int cursor = cursors[senderRank];
          while (records.hasRemaining()) {
            answers[order[cursor++]] = records.getVarLong();
          }
          cursors[senderRank] = cursor;
        });
    return answers;
  }

  /** Returns {@code values.applyAsLong(index)} of the owner of each of the first handles. */
  static long[] fetchValues(
      Exchange exchange, long[] handles, int handleCount, IntToLongFunction values) {
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    return queryOwners(
        exchange,
        handleCount,
        request -> codec.getOwner(handles[request]),
        (request, output) -> output.putVarLong(codec.getIndex(handles[request])),
        (requests, answers) -> {
          int count = 0;
          while (count < answers.length && requests.hasRemaining()) {
            answers[count++] = requests.getVarLong();
          }
          for (int request = 0; request < count; request++) {
            answers[request] = values.applyAsLong((int) answers[request]);
          }
          return count;
        });
  }

  private static void sendRequests(
      Exchange.Outbox outbox, int ownRank, Grouping byRank, RequestWriter writer) {
    int workerCount = byRank.getGroupCount();
    // Each worker starts with another destination, so that no receiver gets all senders at once.
    for (int step = 0; step < workerCount; step++) {
      int rank = (ownRank + step) % workerCount;
      int end = byRank.offsets()[rank + 1];
      for (int position = byRank.offsets()[rank]; position < end; ) {
        ByteWriter output = outbox.beginRecord(rank);
        for (int limit = Math.min(end, position + VALUES_PER_RECORD); position < limit; ) {
          writer.writeRequest(byRank.indexes()[position++], output);
        }
      }
    }
  }

  private static void sendAnswers(
      Exchange.Outbox outbox, int rank, List<ByteReader> frames, Responder responder) {
    long[] answers = new long[VALUES_PER_RECORD];
    for (ByteReader frame : frames) {
      while (frame.hasRemaining()) {
        int count = responder.answerRequests(frame, answers);
        ByteWriter output = outbox.beginRecord(rank);
        for (int answer = 0; answer < count; answer++) {
          output.putVarLong(answers[answer]);
        }
      }
    }
  }
}
