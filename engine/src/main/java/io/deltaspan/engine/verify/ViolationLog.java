package io.deltaspan.engine.verify;

import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Counts one worker's violations and keeps the descriptions of the first few. */
final class ViolationLog {
  private static final int MAX_DESCRIPTION_COUNT = 10;

  private final List<String> descriptions = new ArrayList<>();
  private long violationCount;

  void addViolation(Supplier<String> description) {
    if (violationCount++ < MAX_DESCRIPTION_COUNT) {
      descriptions.add(description.get());
    }
  }

  /** Collective: returns the verdict of all workers; only rank 0 gets the descriptions. */
  Verdict collectVerdict(Exchange exchange) {
    Set<String> received = new TreeSet<>();
    long[] totals =
        exchange.runSuperstep(
            outbox -> {
              descriptions.forEach(description -> outbox.beginRecord(0).putString(description));
              return new long[] {violationCount};
            },
            (_, records) -> {
              while (records.hasRemaining()) {
                received.add(records.getString());
              }
            },
            Exchange.Reducer.SUM);
    return new Verdict(totals[0], received.stream().limit(MAX_DESCRIPTION_COUNT).toList());
  }
}
