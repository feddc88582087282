package io.deltaspan.control;

import static io.deltaspan.testing.Conditions.waitUntil;

import io.deltaspan.control.model.StepAssignment;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A hook that holds the selected steps until it is opened or they are aborted. */
final class StepGate implements FakeStepDriver.Hook {
  private final Predicate<StepAssignment> selector;
  private final AtomicInteger heldCount = new AtomicInteger();
  private final List<StepAssignment> assignments = new CopyOnWriteArrayList<>();
  private volatile boolean open;

  StepGate(Predicate<StepAssignment> selector) {
    this.selector = selector;
  }

  @Override
  public void interceptStep(StepAssignment assignment, int rank, BooleanSupplier isAborted) {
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
  List<StepAssignment> getAssignments() {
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
