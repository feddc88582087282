package io.deltaspan.transport.exchange;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.transport.FailureCodec;
import io.deltaspan.transport.exchange.GroupMessage.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One node's workers in one bulk-synchronous computation. */
public final class ExchangeGroup implements AutoCloseable {
  /** The connection to the other members. */
  public interface Link {
    /** Does not block. Messages to one member arrive in order, or the group is aborted. */
    void sendMessage(int member, GroupMessage message);

    /** Starts to connect to {@code member} unless that has happened. Does not block. */
    default void openConnection(int member) {}

    /** Stops the delivery to this group. Messages already sent are still delivered. */
    void close();
  }

  private final GroupTopology topology;
  private final Link link;
  private final ExchangeTuning tuning;
  private final FrameRouter frameRouter;
  private final NodeBarrier barrier;
  private final WorkerExchange[] workers;
  private final AtomicReference<@Nullable DeltaspanException> failure = new AtomicReference<>();

  /** For each member, the number of barrier messages received from it: one per superstep. */
  private final AtomicLongArray barrierMessageCounts;

  /** The first superstep to which a member that has closed the group did not contribute. */
  private final AtomicLong superstepLimit = new AtomicLong(Long.MAX_VALUE);

  public ExchangeGroup(
      List<GroupMember> members, int localMember, ExchangeTuning tuning, Link link) {
    this.link = link;
    this.tuning = tuning;
    topology = new GroupTopology(members, localMember, tuning);
    barrierMessageCounts = new AtomicLongArray(members.size());
    frameRouter = new FrameRouter(topology, tuning, link);
    workers = new WorkerExchange[topology.getLocalThreadCount()];
    barrier =
        new NodeBarrier(
            topology,
            message -> link.sendMessage(message.destination(), message),
            frameRouter::handleRelease,
            this::wakeWorkers);
    Arrays.setAll(workers, index -> new WorkerExchange(this, barrier, topology, tuning, index));
  }

  /** Returns a group of one worker, which has {@code memoryBytes} and needs no network. */
  public static ExchangeGroup openLocalGroup(long memoryBytes) {
    List<GroupMember> members = List.of(new GroupMember("local", 1));
    return new ExchangeGroup(
        members,
        0,
        ExchangeTuning.forMembers(members, memoryBytes, 1),
        new Link() {
          @Override
          public void sendMessage(int member, GroupMessage message) {
            throw new IllegalStateException("a local group has no member " + member);
          }

          @Override
          public void close() {}
        });
  }

  /** Returns the exchange of the local worker {@code threadIndex}. */
  public Exchange getExchange(int threadIndex) {
    return workers[threadIndex];
  }

  /** Returns whether the local worker {@code threadIndex} waits for other workers now. */
  public boolean isWorkerWaiting(int threadIndex) {
    return workers[threadIndex].getMailbox().isWorkerWaiting();
  }

  /**
   * Aborts the computation without blocking; only the first call counts. Local workers then throw
   * {@code UNAVAILABLE}. Workers of other members throw the code and message of {@code cause}, so
   * that whichever member reports first reports the cause.
   */
  public void abort(DeltaspanException cause) {
    DeltaspanException localFailure =
        cause.getCode() == ErrorCode.UNAVAILABLE
            ? cause
            : new DeltaspanException(
                ErrorCode.UNAVAILABLE, "the exchange was aborted: " + cause.getMessage(), cause);
    if (failWorkers(localFailure)) {
      sendToNeighbors(Kind.ABORT, FailureCodec.encode(cause));
    }
  }

  /**
   * Leaves the group. Other members still complete every superstep that this one completed,
   * provided that the last one sent no records: a closed group relays nothing.
   */
  @Override
  public void close() {
    failWorkers(new DeltaspanException(ErrorCode.UNAVAILABLE, "the exchange group is closed"));
    link.close();
  }

  /** Accepts a message from another member, on any thread. */
  public void receiveMessage(GroupMessage message) {
    if (failure.get() != null) {
      return;
    }
    try {
      dispatchMessage(message);
    } catch (RuntimeException | Error error) {
      abort(DeltaspanException.from(error));
    }
  }

  private void dispatchMessage(GroupMessage message) {
    switch (message.kind()) {
      case FRAME, CREDIT -> deliverOrRelay(message);
      case BUNDLE -> {
        FrameBundles.forEachFrame(message, this::deliverOrRelay);
        frameRouter.finishRelaying();
      }
      case ARRIVAL -> {
        barrierMessageCounts.incrementAndGet(message.source());
        barrier.handleArrival(message);
      }
      case RELEASE -> {
        barrierMessageCounts.incrementAndGet(message.source());
        barrier.handleRelease(message);
      }
      case ABORT -> {
        if (failWorkers(FailureCodec.decode(message.openPayload()))) {
          sendToNeighbors(Kind.ABORT, message.openPayload().getBytes(message.length()));
        }
      }
      case CLOSED -> {
        superstepLimit.accumulateAndGet(barrierMessageCounts.get(message.source()), Math::min);
        wakeWorkers();
      }
      case PROBE -> {}
    }
  }

  /** Sends a local worker's message; see {@link FrameRouter#sendMessage} for {@code weight}. */
  void sendToWorker(GroupMessage message, long weight) {
    if (!deliverLocally(message)) {
      frameRouter.sendMessage(message, weight);
    }
  }

  private void deliverOrRelay(GroupMessage message) {
    if (!deliverLocally(message)) {
      frameRouter.relayMessage(message);
    }
  }

  /** Returns false if the destination is a worker of another member. */
  private boolean deliverLocally(GroupMessage message) {
    int threadIndex = message.destination() - workers[0].getRank();
    if (threadIndex < 0 || threadIndex >= workers.length) {
      return false;
    }
    Mailbox mailbox = workers[threadIndex].getMailbox();
    mailbox.addMessage(message);
    // A release that is not visible here wakes the worker after the message was added.
    if (!tuning.isSmallFrame(message)
        || barrier.getLatestRelease().superstep() >= message.superstep()) {
      mailbox.wakeWorker();
    }
    return true;
  }

  /** Precedes each worker's arrival. */
  void finishSending() {
    frameRouter.finishSending();
  }

  /** See {@link FrameRouter#avoidRelay}. */
  void avoidRelayOfRank(int rank) {
    frameRouter.avoidRelay(topology.findMember(rank));
  }

  /** Connects to the members through which this one sends or relays dense supersteps. */
  void openConnections() {
    for (int member = 0; member < topology.getMemberCount(); member++) {
      if (member != topology.getLocalMember()
          && (tuning.directWeight() == 0 || topology.findRelay(member) == member)) {
        link.openConnection(member);
      }
    }
  }

  /** Makes the links to the barrier neighbors carry traffic, so that their failure is detected. */
  void probeNeighbors() {
    if (failure.get() == null) {
      sendToNeighbors(Kind.PROBE, new byte[0]);
    }
  }

  boolean canComplete(long superstep) {
    return failure.get() == null && superstep < superstepLimit.get();
  }

  void checkSuperstep(long superstep) {
    if (superstep >= superstepLimit.get()) {
      abort(
          new DeltaspanException(
              ErrorCode.UNAVAILABLE, "a member closed the group before superstep " + superstep));
    }
    checkAborted();
  }

  void checkAborted() {
    if (Thread.currentThread().isInterrupted()) {
      abort(new DeltaspanException(ErrorCode.UNAVAILABLE, "a worker thread was interrupted"));
    }
    DeltaspanException cause = failure.get();
    if (cause != null) {
      throw cause;
    }
  }

  private boolean failWorkers(DeltaspanException cause) {
    boolean isFirst = failure.compareAndSet(null, cause);
    wakeWorkers();
    return isFirst;
  }

  private void sendToNeighbors(Kind kind, byte[] payload) {
    for (int member : topology.listNeighbors()) {
      link.sendMessage(
          member, new GroupMessage(kind, 0, topology.getLocalMember(), member, payload));
    }
  }

  private void wakeWorkers() {
    for (WorkerExchange worker : workers) {
      worker.getMailbox().wakeWorker();
    }
  }
}
