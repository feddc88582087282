package io.deltaspan.format.index;

import org.jspecify.annotations.Nullable;

/** Provides the {@link EntryProgram} of a cached program once that is swept often enough. */
public interface EntrySource {
  /**
   * Announces a sweep of {@code sourceCount} sources, and returns the entry program if there is
   * one. The call may compile it, within {@code memoryBudgetBytes}.
   */
  @Nullable EntryProgram requestEntry(
      int sourceCount, long memoryBudgetBytes, Runnable checkCancelled);

  /** Returns the source of the reversed program, the same at each call. */
  EntrySource reverseArcs();

  /** Includes the entry program, also before it exists. */
  long getMemoryBytes();
}
