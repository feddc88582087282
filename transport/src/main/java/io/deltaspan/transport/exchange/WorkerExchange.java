package io.deltaspan.transport.exchange;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.transport.exchange.GroupMessage.Kind;
import io.deltaspan.transport.exchange.NodeBarrier.Contribution;
import io.deltaspan.transport.exchange.NodeBarrier.Release;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One worker's buffers and flow control.
 *
 * <p>A sender waits while a window of its bytes is unconsumed at the destination, and the receiver
 * returns credit after each half window. Both sides restart from zero in every superstep, so small
 * supersteps send no credit at all. A waiting worker keeps handling its own frames, which rules out
 * a cycle of blocked senders.
 *
 * <p>The windows are sized for a superstep that sends to every rank. While a superstep is sparse,
 * frames and windows are larger, within the same total.
 */
final class WorkerExchange implements Exchange, Exchange.Outbox {
  /** Doubling from 5/4 of a power of two leaves room for the record that crosses the frame size. */
  private static final int INITIAL_BUFFER_BYTES = 320;

  /** Bounds the wait for frames that the barrier has counted, whose sender may have closed. */
  private static final Duration FRAME_TIMEOUT = Duration.ofSeconds(30);

  /** A superstep is sparse while it has sent to at most one in this many ranks. */
  private static final int SPARSE_RANK_DIVISOR = 2 * ExchangeTuning.SPARSE_FACTOR;

  private static final FrameHandler NO_HANDLER = (_, _) -> {};

  private final ExchangeGroup group;
  private final NodeBarrier barrier;
  private final int rank;
  private final int threadIndex;
  private final ExchangeTuning tuning;

  /** About as many ranks as one row of the grid has. */
  private final int gridRankCount;

  private final Mailbox mailbox = new Mailbox();
  private final @Nullable ByteWriter[] buffers;
  private final IntArrayList bufferedRanks = new IntArrayList();
  private final BlockingQueue<ByteWriter> freeBuffers;
  private final RankCounters sentFrames;
  private final RankCounters unconsumedBytes;
  private final RankCounters uncreditedBytes;

  private final RankCounters handledFrames;

  /** Frames that overtook an earlier one on another route, by sender and sequence number. */
  private final Map<Long, GroupMessage> earlyFrames = new HashMap<>();

  private int frameBytes;
  private FrameHandler handler = NO_HANDLER;
  private boolean isSendingAllowed;
  private long superstep;
  private int handledFrameCount;
  private long bytesSent;
  private long bytesReceived;
  private long frameCount;

  WorkerExchange(
      ExchangeGroup group,
      NodeBarrier barrier,
      GroupTopology topology,
      ExchangeTuning tuning,
      int threadIndex) {
    this.group = group;
    this.barrier = barrier;
    this.threadIndex = threadIndex;
    rank = topology.getFirstRank(topology.getLocalMember()) + threadIndex;
    this.tuning = tuning;
    int workerCount = topology.getWorkerCount();
    gridRankCount = (int) (workerCount / Math.sqrt(topology.getMemberCount()));
    buffers = new ByteWriter[workerCount];
    freeBuffers = new ArrayBlockingQueue<>(workerCount + Math.min(2 * workerCount, 128));
    sentFrames = new RankCounters(workerCount);
    unconsumedBytes = new RankCounters(workerCount);
    uncreditedBytes = new RankCounters(workerCount);
    handledFrames = new RankCounters(workerCount);
  }

  @Override
  public ByteWriter beginRecord(int destinationRank) {
    ByteWriter buffer = buffers[destinationRank];
    return buffer != null && buffer.getSize() < frameBytes ? buffer : beginFrame(destinationRank);
  }

  private ByteWriter beginFrame(int destinationRank) {
    if (!isSendingAllowed) {
      throw new IllegalStateException("only the producer of a superstep may call beginRecord");
    }
    if (buffers[destinationRank] == null) {
      bufferedRanks.add(destinationRank);
      frameBytes = Math.min(tuning.frameBytes() * getSizeFactor(), ExchangeTuning.MAX_FRAME_BYTES);
    } else {
      isSendingAllowed = false;
      sendBuffer(destinationRank);
      handleMessages();
      while (unconsumedBytes.getCount(destinationRank)
          >= (long) tuning.windowBytes() * getSizeFactor()) {
        awaitMessages(() -> false);
      }
      isSendingAllowed = true;
    }
    ByteWriter recycled = freeBuffers.poll();
    ByteWriter buffer = recycled != null ? recycled : new ByteWriter(INITIAL_BUFFER_BYTES);
    buffer.clear();
    buffers[destinationRank] = buffer;
    return buffer;
  }

  @Override
  public void pollFrames() {
    boolean wasSendingAllowed = isSendingAllowed;
    isSendingAllowed = false;
    handleMessages();
    isSendingAllowed = wasSendingAllowed;
  }

  private int getSizeFactor() {
    return bufferedRanks.size() <= buffers.length / SPARSE_RANK_DIVISOR
        ? ExchangeTuning.SPARSE_FACTOR
        : 1;
  }

  @Override
  public long[] runSuperstep(
      Function<Outbox, long[]> producer, FrameHandler frameHandler, Reducer reducer) {
    return runSuperstep(producer, frameHandler, reducer, IdleTask.NONE);
  }

  @Override
  public long[] runSuperstep(
      Function<Outbox, long[]> producer,
      FrameHandler frameHandler,
      Reducer reducer,
      IdleTask idleTask) {
    group.checkSuperstep(superstep);
    handler = frameHandler;
    isSendingAllowed = true;
    long[] operand = producer.apply(this);
    isSendingAllowed = false;
    for (int index = 0; index < bufferedRanks.size(); index++) {
      sendBuffer(bufferedRanks.getInt(index));
    }
    bufferedRanks.clear();
    group.finishSending();
    barrier.addWorkerArrival(
        superstep, threadIndex, new Contribution(operand, sentFrames.drainPairs()), reducer);
    while (!isReleased()) {
      idleTask.runWhile(this::pollBarrier);
      awaitMessages(this::isReleased);
    }
    Release release = barrier.getLatestRelease();
    awaitFrames(release.frameCounts()[threadIndex]);
    unconsumedBytes.reset();
    uncreditedBytes.reset();
    handledFrames.reset();
    handledFrameCount = 0;
    handler = NO_HANDLER;
    superstep++;
    return release.reduction().clone();
  }

  /** Handles the frames that have arrived, and returns whether the barrier is still closed. */
  private boolean pollBarrier() {
    handleMessages();
    return !isReleased();
  }

  private boolean isReleased() {
    return barrier.getLatestRelease().superstep() == superstep;
  }

  private void awaitFrames(int expectedCount) {
    Duration timeout = FRAME_TIMEOUT.multipliedBy(tuning.timeoutScale());
    long progressNanos = System.nanoTime();
    while (handledFrameCount < expectedCount) {
      int previousCount = handledFrameCount;
      awaitMessages(() -> false);
      if (handledFrameCount > previousCount) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > timeout.toNanos()) {
        group.abort(
            new DeltaspanException(
                ErrorCode.UNAVAILABLE,
                "rank %d received %d of %d frames, then none for %d s"
                    .formatted(rank, previousCount, expectedCount, timeout.toSeconds())));
      }
    }
  }

  private void sendBuffer(int destinationRank) {
    ByteWriter buffer = Objects.requireNonNull(buffers[destinationRank]);
    buffers[destinationRank] = null;
    int length = buffer.getSize();
    if (length == 0) {
      return;
    }
    int sequence = (int) sentFrames.addCount(destinationRank, 1) - 1;
    unconsumedBytes.addCount(destinationRank, length);
    if (destinationRank != rank) {
      bytesSent += length;
      frameCount++;
    }
    boolean isOversized = buffer.getArray().length > 4 * tuning.frameBytes() + INITIAL_BUFFER_BYTES;
    Runnable recycler = isOversized ? GroupMessage.NO_RECYCLER : () -> freeBuffers.offer(buffer);
    GroupMessage frame =
        new GroupMessage(
            Kind.FRAME,
            superstep,
            rank,
            destinationRank,
            sequence,
            buffer.getArray(),
            length,
            recycler);
    group.sendToWorker(frame, tuning.computeWeight(frame, bufferedRanks.size() <= gridRankCount));
  }

  private void awaitMessages(BooleanSupplier condition) {
    mailbox.awaitMessage(
        superstep,
        () -> condition.getAsBoolean() || !group.canComplete(superstep),
        FRAME_TIMEOUT.toNanos());
    handleMessages();
  }

  private void handleMessages() {
    group.checkSuperstep(superstep);
    GroupMessage message;
    while ((message = mailbox.pollMessage(superstep)) != null) {
      if (message.kind() == Kind.FRAME) {
        acceptFrame(message);
      } else if (message.superstep() == superstep) {
        unconsumedBytes.addCount(message.source(), -message.openPayload().getVarLong());
      }
    }
  }

  /** Handles the frames of each sender in the order in which they were sent. */
  private void acceptFrame(GroupMessage frame) {
    if (frame.superstep() != superstep) {
      throw new IllegalStateException(
          "received a frame of superstep " + frame.superstep() + " in superstep " + superstep);
    }
    long senderKey = (long) frame.source() << Integer.SIZE;
    if (frame.sequence() != handledFrames.getCount(frame.source())) {
      earlyFrames.put(senderKey | frame.sequence(), frame);
      return;
    }
    GroupMessage next = frame;
    while (next != null) {
      handleFrame(next);
      long sequence = handledFrames.addCount(frame.source(), 1);
      next = earlyFrames.isEmpty() ? null : earlyFrames.remove(senderKey | sequence);
    }
  }

  private void handleFrame(GroupMessage frame) {
    int senderRank = frame.source();
    handler.handleFrame(senderRank, frame.openPayload());
    frame.recycler().run();
    handledFrameCount++;
    if (senderRank != rank) {
      bytesReceived += frame.length();
    }
    long creditBytes = uncreditedBytes.addCount(senderRank, frame.length());
    if (creditBytes >= tuning.windowBytes() / 2) {
      uncreditedBytes.addCount(senderRank, -creditBytes);
      byte[] payload = new ByteWriter().putVarLong(creditBytes).toByteArray();
      group.sendToWorker(
          new GroupMessage(Kind.CREDIT, superstep, rank, senderRank, payload), creditBytes);
    }
  }

  Mailbox getMailbox() {
    return mailbox;
  }

  @Override
  public int getRank() {
    return rank;
  }

  @Override
  public int getWorkerCount() {
    return buffers.length;
  }

  @Override
  public void openConnections() {
    group.openConnections();
  }

  @Override
  public void avoidRelay(int slowRank) {
    group.avoidRelayOfRank(slowRank);
  }

  @Override
  public void checkAborted() {
    group.checkAborted();
  }

  @Override
  public Counters getCounters() {
    return new Counters(superstep, bytesSent, bytesReceived, frameCount);
  }
}
