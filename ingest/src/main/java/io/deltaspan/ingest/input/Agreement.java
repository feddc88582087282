package io.deltaspan.ingest.input;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.runtime.Exchange;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** Collectives by which all workers reach the same value or the same failure. */
final class Agreement {
  /** A worker's proposal; the one with the lowest {@code order} wins. */
  record Proposal(long order, byte[] content) {
    static Proposal ofText(long order, String text) {
      return new Proposal(order, text.getBytes(StandardCharsets.UTF_8));
    }

    static Proposal ofFailure(long order, DeltaspanException failure) {
      return new Proposal(
          order,
          new ByteWriter()
              .putString(failure.getCode().name())
              .putString(failure.getMessage())
              .toByteArray());
    }

    String getText() {
      return new String(content, StandardCharsets.UTF_8);
    }
  }

  private final Exchange exchange;
  private final List<Proposal> failures = new ArrayList<>();

  Agreement(Exchange exchange) {
    this.exchange = exchange;
  }

  /** Returns, on all workers, the first of all workers' {@code proposals}. */
  Optional<Proposal> selectFirst(List<Proposal> proposals) {
    long[] operand =
        proposals.stream()
            .min(Comparator.comparingLong(Proposal::order))
            .map(Agreement::encodeProposal)
            .orElse(new long[0]);
    long[] first =
        exchange.allReduce(
            operand,
            (left, right) ->
                right.length == 0 || (left.length > 0 && Arrays.compare(left, right) <= 0)
                    ? left
                    : right.clone());
    return first.length == 0 ? Optional.empty() : Optional.of(decodeProposal(first));
  }

  /** Returns the {@code values} of all workers, in no particular order. */
  List<byte[]> gatherAll(List<byte[]> values) {
    long[] operand =
        values.stream()
            .flatMapToLong(value -> Arrays.stream(encodeProposal(new Proposal(0, value))))
            .toArray();
    long[] words =
        exchange.allReduce(
            operand,
            (left, right) ->
                LongStream.concat(Arrays.stream(left), Arrays.stream(right)).toArray());
    List<byte[]> all = new ArrayList<>();
    for (int start = 0; start < words.length; ) {
      int end = start + 2 + Math.ceilDiv((int) words[start + 1], Long.BYTES);
      all.add(decodeProposal(Arrays.copyOfRange(words, start, end)).content());
      start = end;
    }
    return all;
  }

  /** Runs a local {@code action}, and keeps its failure for {@link #throwFirstFailure}. */
  void runDeferringFailure(long order, Runnable action) {
    try {
      action.run();
    } catch (DeltaspanException failure) {
      // The control plane finds the unreachable node by the worker that reports it.
      if (failure.getCode() == ErrorCode.UNAVAILABLE) {
        throw failure;
      }
      addFailure(order, failure);
    }
  }

  void addFailure(long order, DeltaspanException failure) {
    failures.add(Proposal.ofFailure(order, failure));
  }

  boolean hasLocalFailure() {
    return !failures.isEmpty();
  }

  /** Throws, on all workers, the failure with the lowest order that any worker has. */
  void throwFirstFailure() {
    Optional<Proposal> failure = selectFirst(failures);
    if (failure.isPresent()) {
      ByteReader reader = new ByteReader(failure.get().content());
      throw new DeltaspanException(ErrorCode.valueOf(reader.getString()), reader.getString());
    }
  }

  private static long[] encodeProposal(Proposal proposal) {
    long[] words = new long[2 + Math.ceilDiv(proposal.content().length, Long.BYTES)];
    ByteBuffer.allocate(words.length * Long.BYTES)
        .putLong(proposal.order())
        .putLong(proposal.content().length)
        .put(proposal.content())
        .rewind()
        .asLongBuffer()
        .get(words);
    return words;
  }

  private static Proposal decodeProposal(long[] words) {
    ByteBuffer buffer = ByteBuffer.allocate(words.length * Long.BYTES);
    buffer.asLongBuffer().put(words);
    int start = 2 * Long.BYTES;
    return new Proposal(
        words[0], Arrays.copyOfRange(buffer.array(), start, start + (int) words[1]));
  }
}
