package io.deltaspan.common;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A failure with a stable code. The code and the message cross remote calls and reach the user. */
public class DeltaspanException extends RuntimeException {
  /** The message of a failure that an {@link OutOfMemoryError} has caused. */
  public static final String OUT_OF_MEMORY_MESSAGE = "a node exceeded its memory budget";

  /** Part of the refusal of a job that exceeds the whole cluster, even an idle and empty one. */
  public static final String JOB_TOO_LARGE_MESSAGE = "the job is too large";

  private static final int JOB_TOO_LARGE_EXIT_CODE = 5;

  /** Ends the search of a cyclic chain of causes without allocating. */
  private static final int MAX_CAUSE_DEPTH = 32;

  private final ErrorCode code;

  public DeltaspanException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public DeltaspanException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  /** Unwraps the failure of a future, and assigns a code to a failure that has none. */
  public static DeltaspanException from(Throwable failure) {
    Throwable cause = failure.getCause();
    return switch (failure) {
      case DeltaspanException coded -> coded;
      case CompletionException _, ExecutionException _ when cause != null -> from(cause);
      case InterruptedException _, CancellationException _, TimeoutException _ ->
          new DeltaspanException(ErrorCode.UNAVAILABLE, failure.toString(), failure);
      case Throwable _ when isOutOfMemory(failure) ->
          new DeltaspanException(ErrorCode.INSUFFICIENT_CAPACITY, OUT_OF_MEMORY_MESSAGE, failure);
      default -> new DeltaspanException(ErrorCode.INTERNAL, failure.toString(), failure);
    };
  }

  /**
   * Returns whether {@code failure} is an {@link OutOfMemoryError}, or wraps one at any depth. A
   * {@link DeltaspanException} is already classified, so its causes do not count.
   */
  public static boolean isOutOfMemory(@Nullable Throwable failure) {
    Throwable cause = failure;
    for (int depth = 0; depth < MAX_CAUSE_DEPTH; depth++) {
      if (cause == null || cause instanceof DeltaspanException) {
        return false;
      }
      if (cause instanceof OutOfMemoryError) {
        return true;
      }
      cause = cause.getCause();
    }
    return false;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** A script repeats a command after the exit code of a capacity that can return. */
  public int getExitCode() {
    return code == ErrorCode.INSUFFICIENT_CAPACITY && getMessage().contains(JOB_TOO_LARGE_MESSAGE)
        ? JOB_TOO_LARGE_EXIT_CODE
        : code.getExitCode();
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
