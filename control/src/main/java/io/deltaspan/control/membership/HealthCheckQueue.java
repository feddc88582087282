package io.deltaspan.control.membership;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The checks that are due. A suspect that passes is checked less and less often, so that false
 * reports cost little. Thread-safe.
 */
public final class HealthCheckQueue {
  public enum Part {
    DISK,
    LINK,
    CONNECTION
  }

  /** {@code reporterAddress} is the other end of a connection, and otherwise {@code address}. */
  public record Suspect(Part part, String address, String reporterAddress) {}

  private static final class History {
    int reportCount;
    long reportedAtNanos;
    int checkCount;
    long checkedAtNanos;
    boolean checking;

    /** Whether a check was requested that has not begun yet. */
    boolean requested;
  }

  private static final int MAX_RUNNING_CHECKS_PER_PART = 2;
  private static final int MAX_DOUBLING_COUNT = 3;

  /** A report or a check is forgotten after this many intervals. */
  private static final int MEMORY_INTERVAL_COUNT = 32;

  private final Map<Suspect, History> histories = new HashMap<>();

  synchronized void recordSuspect(
      Part part, String address, String reporterAddress, long nowNanos) {
    History history =
        histories.computeIfAbsent(new Suspect(part, address, reporterAddress), _ -> new History());
    history.reportCount++;
    history.reportedAtNanos = nowNanos;
  }

  /** Makes the link of {@code address} the next one to be checked. */
  synchronized void requestLinkCheck(String address, long nowNanos) {
    History history =
        histories.computeIfAbsent(new Suspect(Part.LINK, address, address), _ -> new History());
    history.reportCount = Integer.MAX_VALUE / 2;
    history.reportedAtNanos = nowNanos;
    history.checkCount = 0;
    history.requested = true;
  }

  synchronized boolean isLinkCheckPending(String address) {
    History history = histories.get(new Suspect(Part.LINK, address, address));
    return history != null && history.reportCount > 0;
  }

  /** Returns the most reported suspects, each of which must be passed to {@link #finishCheck}. */
  public synchronized List<Suspect> startChecks(long intervalNanos, long nowNanos) {
    histories
        .values()
        .removeIf(
            history ->
                !history.checking
                    && nowNanos - history.reportedAtNanos > MEMORY_INTERVAL_COUNT * intervalNanos);
    Map<Part, Integer> runningCounts = new EnumMap<>(Part.class);
    List<Map.Entry<Suspect, History>> due = new ArrayList<>();
    for (Map.Entry<Suspect, History> entry : histories.entrySet()) {
      History history = entry.getValue();
      // A node reports its own disk only while that is late, and a hung one stalls every stage.
      int doublingCount =
          entry.getKey().part() == Part.DISK
              ? 0
              : Math.min(history.checkCount - 1, MAX_DOUBLING_COUNT);
      if (history.checking) {
        runningCounts.merge(entry.getKey().part(), 1, Integer::sum);
      } else if (history.reportCount > 0
          && (history.checkCount == 0
              || nowNanos - history.checkedAtNanos > intervalNanos << doublingCount)) {
        due.add(entry);
      }
    }
    due.sort(Comparator.comparingInt(entry -> -entry.getValue().reportCount));
    due.removeIf(
        entry ->
            runningCounts.merge(entry.getKey().part(), 1, Integer::sum)
                > MAX_RUNNING_CHECKS_PER_PART);
    for (Map.Entry<Suspect, History> entry : due) {
      entry.getValue().checking = true;
      entry.getValue().requested = false;
    }
    return due.stream().map(Map.Entry::getKey).toList();
  }

  /** The check is due again if it was not {@code conclusive}, though less urgently. */
  public synchronized void finishCheck(Suspect suspect, boolean conclusive, long nowNanos) {
    History history = Objects.requireNonNull(histories.get(suspect));
    history.checking = false;
    if (history.requested) {
      return;
    }
    history.reportCount = !conclusive && history.reportCount > 1 ? 1 : 0;
    history.checkCount++;
    history.checkedAtNanos = nowNanos;
  }

  /**
   * Records a late response, which either end's link may have caused, or else a node's own disk.
   */
  public void recordLatePeer(String reporterAddress, String peerAddress, long nowNanos) {
    if (peerAddress.equals(reporterAddress)) {
      recordSuspect(Part.DISK, peerAddress, peerAddress, nowNanos);
    } else {
      recordSuspect(Part.LINK, peerAddress, peerAddress, nowNanos);
      recordSuspect(Part.LINK, reporterAddress, reporterAddress, nowNanos);
      recordSuspect(Part.CONNECTION, peerAddress, reporterAddress, nowNanos);
    }
  }
}
