package io.deltaspan.control.leader;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.protocol.LeaderProtocol.KeyQuery;
import io.deltaspan.control.protocol.LeaderProtocol.SpecReservation;
import io.deltaspan.control.scheduler.Admission;
import io.deltaspan.control.term.LeaderContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the long specifications, such as lists of sources, of all unfinished jobs and submissions.
 * Each is copied several times: into the log, into every stage's assignment and into replies. Any
 * node may become the leader, so the smallest one sets the bound. Thread-safe.
 */
final class SpecBudget {
  private static final int BUDGET_DIVISOR = 16;
  private static final long MIN_LIMIT_BYTES = 4 << 20;

  private final LeaderContext context;
  private final Membership membership;
  private final StageDriver driver;
  private final Map<SpecReservation, Long> expiryNanosByReservation = new HashMap<>();

  SpecBudget(LeaderContext context, Membership membership, StageDriver driver) {
    this.driver = driver;
    this.context = context;
    this.membership = membership;
  }

  /**
   * Reserves memory for a submission until {@link #releaseBytes} or the call timeout. A repetition
   * succeeds. Fails with {@code TOO_LARGE} or {@code BUSY}.
   */
  synchronized void reserveBytes(SpecReservation reservation) {
    if (!SpecReservation.isNeeded(reservation.sizeBytes())) {
      return;
    }
    expiryNanosByReservation.values().removeIf(nanos -> context.getNanos() - nanos > 0);
    if (!expiryNanosByReservation.containsKey(reservation)) {
      checkLimit(reservation.sizeBytes());
    }
    expiryNanosByReservation.put(
        reservation, context.getNanos() + context.timings().callTimeout().toNanos());
  }

  /** Also reserves the details of the job that {@code request} reads. */
  synchronized void reserveBytes(JobRequest request) {
    listReservations(request).forEach(this::reserveBytes);
  }

  synchronized void releaseBytes(JobRequest request) {
    KeyQuery key = SpecReservation.fromRequest(request).key();
    expiryNanosByReservation.keySet().removeIf(reservation -> reservation.key().equals(key));
  }

  /** A complete job is never too large to read, so its details count for less than the limit. */
  private List<SpecReservation> listReservations(JobRequest request) {
    SpecReservation spec = SpecReservation.fromRequest(request);
    long inputBytes = driver.countInputJobBytes(request);
    return inputBytes == 0
        ? List.of(spec)
        : List.of(
            spec,
            new SpecReservation(spec.key(), Math.min(inputBytes, computeLimitBytes() / 4 * 3)));
  }

  private long computeLimitBytes() {
    return Math.max(
        MIN_LIMIT_BYTES,
        Admission.findMinMemoryBytes(membership.getMembers().values()) / BUDGET_DIVISOR);
  }

  private void checkLimit(long sizeBytes) {
    long limitBytes = computeLimitBytes();
    long usedBytes =
        expiryNanosByReservation.keySet().stream().mapToLong(SpecReservation::sizeBytes).sum()
            + context.catalog().listUnfinishedJobs().stream()
                .flatMap(entry -> listReservations(entry.job().request()).stream())
                .mapToLong(SpecReservation::sizeBytes)
                .filter(SpecReservation::isNeeded)
                .sum();
    if (usedBytes + sizeBytes > limitBytes) {
      boolean permanent = sizeBytes > limitBytes;
      throw new DeltaspanException(
          permanent ? ErrorCode.TOO_LARGE : ErrorCode.BUSY,
          "the job's list of sources or files takes %s, and the node with the least memory allows %s for all unfinished jobs; %s"
              .formatted(
                  Admission.formatMebibytes(sizeBytes),
                  Admission.formatMebibytes(limitBytes),
                  permanent
                      ? "split the job, or give the nodes more memory"
                      : "retry when one of them has finished"));
    }
  }
}
