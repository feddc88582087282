package io.deltaspan.common;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One iteration of periodic work, which logs its failure instead of throwing it. A scheduled
 * executor silently cancels a task that throws, and a node outlives a job that exhausts the heap.
 */
public record PeriodicTask(String name, Runnable iteration) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

  @Override
  public void run() {
    try {
      iteration.run();
    } catch (RuntimeException | Error failure) {
      try {
        LOG.warn("{} failed and will run again", name, failure);
      } catch (OutOfMemoryError _) {
        // The heap is still full.
      }
    }
  }
}
