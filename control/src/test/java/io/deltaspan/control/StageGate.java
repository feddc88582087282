package io.deltaspan.control;

import static io.deltaspan.testing.Conditions.waitUntil;

import io.deltaspan.control.model.StageAssignment;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A hook that holds the selected steps until it is opened or they are aborted. */
final class StageGate implements FakeStageDriver.Hook {
  private final Predicate<StageAssignment> selector;
  private final AtomicInteger heldCount = new AtomicInteger();
  private final List<StageAssignment> assignments = new CopyOnWriteArrayList<>();
  private volatile boolean open;

  StageGate(Predicate<StageAssignment> selector) {
    this.selector = selector;
  }

  @Override
  public void interceptStage(StageAssignment assignment, int rank, BooleanSupplier isAborted) {
    if (rank == 0) {
      assignments.add(assignment);
    }
    if (selector.test(assignment)) {
      heldCount.incrementAndGet();
      waitUntil("the gate opens", () -> open || isAborted.getAsBoolean());
      heldCount.decrementAndGet();
    }
  }

  /** Returns every attempt that has started, held or not, in order. */
  List<StageAssignment> getAssignments() {
    return assignments;
  }

  void waitUntilHeld(int participantCount) {
    waitUntil(
        participantCount + " participants are held", () -> heldCount.get() == participantCount);
  }

  void openGate() {
    open = true;
  }
}
