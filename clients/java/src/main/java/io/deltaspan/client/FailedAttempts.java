package io.deltaspan.client;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the failed attempts of one call have shown. */
final class FailedAttempts {
  /** The first exhausted heap may be another request's fault, but a second one hardly is. */
  private static final int MAX_HEAP_EXHAUSTION_COUNT = 2;

  /** Bounds the attempts of a call that a proxy, for example, always cuts off. */
  private static final int MAX_RESTART_COUNT = 10;

  private final List<String> listeningAddresses = new ArrayList<>();
  private @Nullable Long firstFailureNanos;
  private @Nullable String nodeError;
  private @Nullable String revisionError;
  private String networkError = "";
  private boolean isReported;
  private boolean mayHaveExecuted;
  private int busyCount;
  private long firstBusyNanos;
  private int heapExhaustionCount;
  private int restartCount;
  private boolean hasSlowRefusal;

  /** Throws {@code INSUFFICIENT_CAPACITY} once the call must not endanger further nodes. */
  void recordHeapExhaustion() {
    if (++heapExhaustionCount == MAX_HEAP_EXHAUSTION_COUNT) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          DeltaspanException.OUT_OF_MEMORY_MESSAGE
              + " in two attempts of this request; request less at once, or raise the memory per node");
    }
  }

  /**
   * Records that a node has worked on the call for long, so that an earlier outage had ended. A
   * second slow refusal rather means that the nodes wait for something until their own timeout.
   */
  void recordLongAttempt(boolean isRefusal) {
    if (!(isRefusal && hasSlowRefusal) && restartCount++ < MAX_RESTART_COUNT) {
      firstFailureNanos = null;
    }
    hasSlowRefusal |= isRefusal;
  }

  /** Returns whether less than {@code timeout} has passed since the first refusal as busy. */
  boolean recordBusy(Duration timeout) {
    long nowNanos = System.nanoTime();
    firstBusyNanos = busyCount++ == 0 ? nowNanos : firstBusyNanos;
    firstFailureNanos = null;
    return nowNanos - firstBusyNanos < timeout.toNanos();
  }

  int getBusyCount() {
    return busyCount;
  }

  void recordNodeError(DeltaspanException failure) {
    nodeError = failure.getMessage();
    mayHaveExecuted = true;
  }

  void recordNetworkError(String address, IOException failure) {
    if (failure instanceof OutdatedNodeException) {
      revisionError = failure.getMessage();
      return;
    }
    if (failure instanceof NodeConnector.LateResponseException) {
      nodeError = failure.getMessage();
    }
    recordRejection(address, String.valueOf(failure.getMessage()));
    boolean wasRejected =
        failure instanceof ConnectException
            || failure instanceof UnknownHostException
            || failure.getCause() instanceof CertificateException;
    if (!wasRejected) {
      listeningAddresses.add(address);
      mayHaveExecuted = true;
    }
  }

  void recordRejection(String address, String cause) {
    networkError = address + ": " + cause;
  }

  /** Returns the addresses that accepted a connection but failed since this method last ran. */
  List<String> drainListeningAddresses() {
    List<String> addresses = List.copyOf(listeningAddresses);
    listeningAddresses.clear();
    return addresses;
  }

  /** Returns whether more than {@code duration} has passed since this method's first call. */
  boolean hasLasted(Duration duration) {
    long nowNanos = System.nanoTime();
    firstFailureNanos = Objects.requireNonNullElse(firstFailureNanos, nowNanos);
    return nowNanos - firstFailureNanos > duration.toNanos();
  }

  /** Returns the least time until {@link #hasLasted} is true for {@code duration}. */
  Duration getRemainingTime(Duration duration) {
    return firstFailureNanos == null
        ? duration
        : duration.minusNanos(System.nanoTime() - firstFailureNanos);
  }

  /** Returns true only on the first call. */
  boolean markReported() {
    boolean isFirst = !isReported;
    isReported = true;
    return isFirst;
  }

  /** {@code BUSY} says that nothing was accepted, but an earlier attempt may have been. */
  DeltaspanException describeBusyChange(DeltaspanException refusal) {
    return mayHaveExecuted
        ? new DeltaspanException(
            ErrorCode.UNAVAILABLE,
            "an earlier attempt got no answer and may have taken effect; the last one was refused: "
                + refusal.getMessage())
        : refusal;
  }

  DeltaspanException describeOutage() {
    return new DeltaspanException(
        ErrorCode.UNAVAILABLE,
        nodeError != null
            ? "the cluster is unavailable: " + nodeError
            : Objects.requireNonNullElse(
                revisionError, "no node of the cluster is reachable (" + networkError + ")"));
  }
}
