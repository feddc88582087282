package io.deltaspan.consensus;

import io.deltaspan.consensus.ReplicatedLog.LeadershipListener;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** Calls a listener in order on one thread, with starts and stops strictly alternating. */
final class LeadershipEvents implements LeadershipListener {
  private final LeadershipListener listener;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("leadership").daemon().factory());
  private boolean leading;

  LeadershipEvents(LeadershipListener listener) {
    this.listener = listener;
  }

  @Override
  public synchronized void startLeading(long term) {
    stopLeading();
    if (!executor.isShutdown()) {
      leading = true;
      executor.execute(() -> listener.startLeading(term));
    }
  }

  @Override
  public synchronized void stopLeading() {
    if (leading) {
      leading = false;
      executor.execute(listener::stopLeading);
    }
  }

  /** Repairs the case in which Ratis announces a leader's readiness just after its step-down. */
  synchronized void stopLeadingUnless(BooleanSupplier isLeader) {
    if (!isLeader.getAsBoolean()) {
      stopLeading();
    }
  }

  /** Delivers the final stop, if one is due, and no later event. */
  synchronized void closeEvents() {
    stopLeading();
    executor.shutdown();
  }
}
