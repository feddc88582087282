package io.deltaspan.runtime;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.runtime.Collectives.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Keeps a worker's failures until a collective call, so that all workers throw the same one. */
public final class DeferredFailures {
  record Failure(ErrorCode code, String message) {}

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

  /** Collective: throws, on all workers, the failure with the lowest order that any worker has. */
  public void throwFirstFailure() {
    Optional<Failure> first =
        Collectives.selectFirst(exchange, failures, Failure.class).map(Proposal::value);
    if (first.isPresent()) {
      throw new DeltaspanException(first.get().code(), first.get().message());
    }
  }
}
