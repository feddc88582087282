package io.deltaspan.client;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.RecoveryWait;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Repeats a call on one node after another until one answers or the retry timeout expires. */
final class FailoverTransport {
  private static final Duration SUSPICION_PERIOD = Duration.ofSeconds(20);
  private static final int MIN_PROBE_SECONDS = 2;
  private static final int MAX_PROBE_SECONDS = 10;

  /** A new client does not know which addresses are silent, so it leaves the first ones sooner. */
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofMillis(400);

  /** Exceeds the time for which a node waits for a leader. */
  private static final Duration MAX_REFUSAL_DURATION = Duration.ofSeconds(30);

  private static final int MAX_SHORT_ATTEMPT_COUNT = 2;
  private static final long MAX_BACKOFF_MILLIS = 500;
  private static final long BUSY_DELAY_MILLIS = 500;
  private static final int REPORTED_BUSY_COUNT = 4;
  private static final Duration REPORT_DELAY = Duration.ofSeconds(3);

  private final NodeConnector connector;
  private final List<String> configuredAddresses;
  private final Duration retryTimeout;
  private final int firstAddressIndex = ThreadLocalRandom.current().nextInt(1 << 20);
  private final Map<String, Long> failureNanosByAddress = new ConcurrentHashMap<>();
  private final Map<String, Long> refusalNanosByAddress = new ConcurrentHashMap<>();
  private volatile boolean hasReachedCluster;
  private volatile Consumer<String> retryListener = _ -> {};
  private volatile boolean failsOnRecoveryWait;

  FailoverTransport(ClientConfig config, Duration retryTimeout, String userName) {
    this.connector = new NodeConnector(config, userName);
    this.configuredAddresses = List.copyOf(config.addresses());
    this.retryTimeout = retryTimeout;
  }

  void setRetryListener(Consumer<String> listener) {
    retryListener = listener;
  }

  void forgetCluster() {
    connector.forgetCluster();
  }

  void prepareConnection() {
    orderAddresses(List.of(), 0).stream().findFirst().ifPresent(connector::prepareConnection);
  }

  void failOnRecoveryWait() {
    failsOnRecoveryWait = true;
  }

  /** Treats {@code addresses} as responsive until they fail again. */
  void forgetFailures(List<String> addresses) {
    addresses.forEach(failureNanosByAddress::remove);
    addresses.forEach(refusalNanosByAddress::remove);
  }

  <T> T send(HttpCall<T> call) {
    return send(call, List.of(), 0);
  }

  /**
   * Tries the responsive members of {@code preferredAddresses} first, starting at {@code rotation}
   * modulo their count, and then the configured addresses.
   */
  <T> T send(HttpCall<T> call, List<String> preferredAddresses, int rotation) {
    try {
      return sendUntilTimeout(call, preferredAddresses, rotation);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    }
  }

  private <T> T sendUntilTimeout(HttpCall<T> call, List<String> preferredAddresses, int rotation)
      throws InterruptedException {
    FailedAttempts attempts = new FailedAttempts();
    AttemptDeadlines deadlines = new AttemptDeadlines(System::nanoTime);
    String requestId = UUID.randomUUID().toString();
    DeltaspanException uploadRefusal = null;
    int shortAttemptCount = Math.min(MAX_SHORT_ATTEMPT_COUNT, configuredAddresses.size() - 1);
    rounds:
    for (int round = 0; ; round++) {
      Duration probeTimeout =
          Duration.ofSeconds(Math.min(MAX_PROBE_SECONDS, MIN_PROBE_SECONDS * (round + 1L)));
      boolean mayHaveRoom = false;
      for (String address :
          orderAddresses(preferredAddresses, rotation + attempts.getBusyCount())) {
        if (uploadRefusal != null && isRecent(refusalNanosByAddress.get(address))) {
          continue;
        }
        Duration contactTimeout =
            !hasReachedCluster && shortAttemptCount-- > 0 ? FIRST_CONTACT_TIMEOUT : probeTimeout;
        long startNanos = System.nanoTime();
        Duration maxOutageDuration = MAX_REFUSAL_DURATION;
        boolean isRefusal = true;
        try {
          Long leaderMillis =
              call.changesCatalog() ? connector.fetchLeaderMillis(address, contactTimeout) : null;
          Long deadlineMillis = null;
          if (leaderMillis != null) {
            hasReachedCluster = true;
            deadlineMillis =
                deadlines.createDeadline(leaderMillis, attempts.getRemainingTime(retryTimeout));
          }
          T response =
              connector.sendAttempt(
                  address,
                  call,
                  requestId,
                  deadlineMillis,
                  call.changesCatalog() ? probeTimeout : contactTimeout);
          hasReachedCluster = true;
          failureNanosByAddress.remove(address);
          return response;
        } catch (DeltaspanException failure) {
          hasReachedCluster = true;
          if (failure instanceof EventInputStream.HeapExhaustedException) {
            attempts.recordHeapExhaustion();
          }
          if (deadlines.extendLifetime(failure)) {
            continue rounds;
          }
          if (failure.getCode() == ErrorCode.BUSY && call.isUpload()) {
            // The limit is that of one node. Concurrent uploads skip it too.
            uploadRefusal = failure;
            refusalNanosByAddress.put(address, System.nanoTime());
            failureNanosByAddress.put(address, System.nanoTime());
            continue;
          }
          if (failure.getCode() == ErrorCode.BUSY) {
            if (!attempts.recordBusy(call.getBusyTimeout())) {
              deadlines.limitRetries();
            }
            if (deadlines.hasRetryLimitPassed()) {
              Thread.sleep(deadlines.getPendingTime());
              throw call.changesCatalog() ? attempts.describeBusyChange(failure) : failure;
            }
            waitWhileBusy(failure, attempts.getBusyCount());
            continue rounds;
          }
          if (failure.getCode() != ErrorCode.UNAVAILABLE) {
            throw failure;
          }
          attempts.recordNodeError(failure);
        } catch (IOException failure) {
          attempts.recordNetworkError(address, failure);
          isRefusal = false;
          // A silent node is left after one probe, whose connection and response each time out.
          maxOutageDuration =
              failure instanceof NodeConnector.LateResponseException
                  ? ChronoUnit.FOREVER.getDuration()
                  : probeTimeout.multipliedBy(2).plusSeconds(2);
        }
        if (call.allowsDuplicate()
            && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(maxOutageDuration) > 0) {
          attempts.recordLongAttempt(isRefusal);
        }
        failureNanosByAddress.put(address, System.nanoTime());
        mayHaveRoom |= preferredAddresses.contains(address);
        deadlines.recordFailure();
        if (attempts.hasLasted(retryTimeout) || deadlines.hasRetryLimitPassed()) {
          Thread.sleep(deadlines.getPendingTime());
          // After BUSY, the load releases its chunks, which would otherwise block later ones.
          throw uploadRefusal != null ? uploadRefusal : attempts.describeOutage();
        }
      }
      if (uploadRefusal != null && !mayHaveRoom) {
        throw uploadRefusal;
      }
      if (failsOnRecoveryWait
          && RecoveryWait.matchesMessage(attempts.describeOutage().getMessage())) {
        throw attempts.describeOutage();
      }
      if (!hasReachedCluster) {
        requirePlausibleConfig(attempts);
      }
      if (attempts.hasLasted(REPORT_DELAY) && attempts.markReported()) {
        retryListener.accept(
            "%s; retrying for up to %d s"
                .formatted(attempts.describeOutage().getMessage(), retryTimeout.toSeconds()));
      }
      Thread.sleep(Math.min(MAX_BACKOFF_MILLIS, 50L * (round + 1)));
    }
  }

  /** Waits a random time that grows with {@code busyCount}, so that refused clients spread out. */
  private void waitWhileBusy(DeltaspanException refusal, int busyCount)
      throws InterruptedException {
    if (busyCount == REPORTED_BUSY_COUNT) {
      retryListener.accept("the cluster is busy, so this request waits: " + refusal.getMessage());
    }
    long delayMillis = BUSY_DELAY_MILLIS * Math.min(busyCount, REPORTED_BUSY_COUNT);
    Thread.sleep(ThreadLocalRandom.current().nextLong(delayMillis, 2 * delayMillis));
  }

  /** Fails without further retries if no node listens, or none agrees about TLS. */
  private void requirePlausibleConfig(FailedAttempts attempts) {
    for (String address : attempts.drainListeningAddresses()) {
      Optional<String> mismatch = connector.findTlsMismatch(address);
      if (mismatch.isEmpty()) {
        return;
      }
      attempts.recordRejection(address, mismatch.get());
    }
    throw attempts.describeOutage();
  }

  private Set<String> orderAddresses(List<String> preferredAddresses, int rotation) {
    Set<String> addresses = new LinkedHashSet<>(rotateResponsive(preferredAddresses, rotation));
    addresses.addAll(rotateResponsive(configuredAddresses, firstAddressIndex + rotation));
    List<String> suspects = new ArrayList<>(preferredAddresses);
    suspects.addAll(configuredAddresses);
    Collections.shuffle(suspects);
    addresses.addAll(suspects);
    return addresses;
  }

  private List<String> rotateResponsive(List<String> addresses, int rotation) {
    List<String> responsive =
        new ArrayList<>(addresses.stream().filter(this::isResponsive).toList());
    Collections.rotate(responsive, -rotation);
    return responsive;
  }

  private boolean isResponsive(String address) {
    return !isRecent(failureNanosByAddress.get(address));
  }

  private static boolean isRecent(@Nullable Long eventNanos) {
    return eventNanos != null && System.nanoTime() - eventNanos <= SUSPICION_PERIOD.toNanos();
  }
}
