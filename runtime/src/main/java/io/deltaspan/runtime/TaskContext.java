package io.deltaspan.runtime;

/** What one run of a task gets from its node. */
public interface TaskContext {
  /**
   * Writes one of the task's output parts in the background. The caller must not change {@code
   * content} afterwards. Thread-safe.
   */
  void writePart(int partIndex, byte[] content);

  /**
   * Throws if the stage has ended or another run has finished the task. It also {@linkplain
   * TaskExecutor#yieldThread yields}, so a task calls it every few milliseconds.
   */
  void checkCancelled();
}
