package io.deltaspan.runtime;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.runtime.Collectives.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Keeps a worker's failures until a collective call, so that all workers throw the same one. */
public final class DeferredFailures {
  record Failure(ErrorCode code, String message) {}

  /** Replaces encoded proposals, of which each has at least two words. */
  private static final long[] FAILED = new long[1];

  private final Exchange exchange;
  private final List<Proposal<Failure>> failures = new ArrayList<>();

  public DeferredFailures(Exchange exchange) {
    this.exchange = exchange;
  }

  /** Collective: runs a local {@code action}, and throws one worker's failure on all. */
  public static void runOnAll(Exchange exchange, Runnable action) {
    DeferredFailures failures = new DeferredFailures(exchange);
    failures.runAction(0, action);
    failures.throwFirstFailure();
  }

  /** Runs a local {@code action}, and keeps its failure unless that is {@code UNAVAILABLE}. */
  public void runAction(long order, Runnable action) {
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

  public void addFailure(long order, DeltaspanException failure) {
    failures.add(new Proposal<>(order, new Failure(failure.getCode(), failure.getMessage())));
  }

  public boolean hasLocalFailure() {
    return !failures.isEmpty();
  }

  /**
   * Collective: {@link #throwFirstFailure}, and then {@link Collectives#gatherAll}. Without a
   * failure, both take one superstep.
   */
  public <T> List<T> gatherAll(List<Proposal<T>> proposals, Class<T> type) {
    return exchangeAndGather(_ -> proposals, (_, _) -> {}, type);
  }

  /** Like {@link #gatherAll}, for a {@code producer} that also sends records, and may fail. */
  public <T> List<T> exchangeAndGather(
      Function<Exchange.Outbox, List<Proposal<T>>> producer,
      Exchange.FrameHandler handler,
      Class<T> type) {
    long[] words =
        exchange.runSuperstep(
            outbox -> {
              List<Proposal<T>> proposals = producer.apply(outbox);
              return hasLocalFailure() ? FAILED.clone() : Collectives.encodeProposals(proposals);
            },
            handler,
            (left, right) ->
                left.length == FAILED.length || right.length == FAILED.length
                    ? FAILED.clone()
                    : Collectives.concatenate(left, right));
    if (words.length == FAILED.length) {
      throwFirstFailure();
    }
    return Collectives.decodeValues(words, type);
  }

  /** Collective: throws, on all workers, the failure with the lowest order that any worker has. */
  public void throwFirstFailure() {
    Optional<Failure> first =
        Collectives.selectFirst(exchange, failures, Failure.class).map(Proposal::value);
    if (first.isPresent()) {
      throw new DeltaspanException(first.get().code(), first.get().message());
    }
  }
}
