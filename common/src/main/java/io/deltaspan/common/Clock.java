package io.deltaspan.common;

/** A source of monotonic and of wall-clock time, which tests replace. */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        @Override
        public long getNanos() {
          return System.nanoTime();
        }

        @Override
        public long getWallMillis() {
          return System.currentTimeMillis();
        }
      };

  /** Returns the monotonic time, of which only differences have a meaning. */
  long getNanos();

  /** Returns the milliseconds since the Unix epoch. They may be wrong, and may jump. */
  long getWallMillis();
}
