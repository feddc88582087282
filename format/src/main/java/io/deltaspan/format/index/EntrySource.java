package io.deltaspan.format.index;

import org.jspecify.annotations.Nullable;

/** Provides the {@link EntryProgram} of a cached program once that has been compiled. */
public interface EntrySource {
  @Nullable EntryProgram findEntry();

  /** Returns the source of the reversed program, the same at each call. */
  EntrySource reverseArcs();

  /** Includes the entry program, also before it exists. */
  long getMemoryBytes();
}
