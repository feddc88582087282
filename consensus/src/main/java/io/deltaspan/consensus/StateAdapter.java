package io.deltaspan.consensus;

import io.deltaspan.consensus.ReplicatedLog.LeadershipListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;

/** Presents a {@link ReplicatedState} to Ratis as its state machine. */
final class StateAdapter extends BaseStateMachine {
  /** The last applied entry, and the configuration at that entry. */
  record Progress(LogPosition position, Configuration configuration) {}

  private final MemberDirectory directory;
  private final ReplicatedState state;
  private final StorageSync storageSync;
  private final LongSupplier storedCommitIndex;
  private final LeadershipListener listener;
  private final Runnable logFailureHandler;
  private final Runnable stepDownHandler;
  private final LongConsumer spaceProvider;
  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private final Object stateLock = new Object();
  private boolean detached;
  private boolean stateConsistent;
  private volatile Progress progress =
      new Progress(LogPosition.ORIGIN, Configuration.of(List.of()));

  StateAdapter(
      MemberDirectory directory,
      ReplicatedState state,
      StorageSync storageSync,
      LongSupplier storedCommitIndex,
      LeadershipListener listener,
      Runnable logFailureHandler,
      Runnable stepDownHandler,
      LongConsumer spaceProvider) {
    this.stepDownHandler = stepDownHandler;
    this.spaceProvider = spaceProvider;
    this.logFailureHandler = logFailureHandler;
    this.directory = directory;
    this.state = state;
    this.storageSync = storageSync;
    this.storedCommitIndex = storedCommitIndex;
    this.listener = listener;
  }

  Progress getProgress() {
    return progress;
  }

  long measureSnapshotBytes() {
    SnapshotInfo snapshot = getLatestSnapshot();
    return snapshot == null ? 0 : snapshot.getFiles().getFirst().getFileSize();
  }

  long getBytesSinceSnapshot() {
    return bytesSinceSnapshot.get();
  }

  /**
   * Ends all use of the state, which the next member or a recovery may then use. Returns whether
   * the state is exactly that of {@link #getProgress}.
   */
  boolean detachState() {
    synchronized (stateLock) {
      detached = true;
      return stateConsistent;
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    reinitialize();
  }

  @Override
  public void reinitialize() throws IOException {
    SingleFileSnapshotInfo latest = storage.loadLatestSnapshot();
    if (latest != null) {
      synchronized (stateLock) {
        checkAttached();
        stateConsistent = false;
        Configuration configuration =
            CheckedFile.readFile(
                latest.getFile().getPath(), Configuration.class, state::restoreSnapshot);
        recordProgress(latest.getTerm(), latest.getIndex(), configuration);
        stateConsistent = true;
      }
    }
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    byte[] response;
    synchronized (stateLock) {
      checkAttached();
      stateConsistent = false;
      response = RatisTypes.applyEntry(entry, state);
      recordProgress(entry.getTerm(), entry.getIndex(), progress.configuration());
      stateConsistent = true;
    }
    bytesSinceSnapshot.addAndGet(entry.getSerializedSize());
    try {
      // The leader's own copy counts towards the majority that the response acknowledges.
      storageSync.markEntries(storedCommitIndex.getAsLong());
    } catch (IOException failure) {
      // An exception would close the log, whose cache may hold the only copy of later entries.
      logFailureHandler.run();
      return CompletableFuture.failedFuture(failure);
    }
    return CompletableFuture.completedFuture(
        Message.valueOf(UnsafeByteOperations.unsafeWrap(response)));
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    recordProgress(term, index, progress.configuration());
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto proto) {
    // Term 0 marks the leader's latest configuration, possibly uncommitted, sent with a snapshot.
    if (term > 0) {
      recordProgress(term, index, RatisTypes.toConfiguration(proto));
    }
  }

  @Override
  public long takeSnapshot() throws IOException {
    Progress applied = progress;
    LogPosition position = applied.position();
    spaceProvider.accept(measureSnapshotBytes() + bytesSinceSnapshot.get());
    Path file;
    synchronized (stateLock) {
      checkAttached();
      file = directory.writeSnapshot(position, applied.configuration(), state);
    }
    storage.updateLatestSnapshot(
        new SingleFileSnapshotInfo(
            new FileInfo(file, MD5FileUtil.computeAndSaveMd5ForFile(file.toFile())),
            position.term(),
            position.index()));
    bytesSinceSnapshot.set(0);
    return position.index();
  }

  /** Ratis calls this after the last chunk of a snapshot arrives. */
  @Override
  public void pause() {
    try {
      storageSync.syncReceivedSnapshots();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Ratis reads this only to assert that it may reload; the state is idle between its calls. */
  @Override
  public LifeCycle.State getLifeCycleState() {
    return LifeCycle.State.PAUSED;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  /**
   * Ratis calls this before it fails the append. The entry stays in its cache, so a follower that
   * kept running would acknowledge the leader's retry, and all later entries, without storing them.
   */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    logFailureHandler.run();
  }

  @Override
  public void notifyLeaderReady() {
    listener.startLeading(progress.position().term());
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    listener.stopLeading();
    stepDownHandler.run();
  }

  private void recordProgress(long term, long index, Configuration configuration) {
    setLastAppliedTermIndex(TermIndex.valueOf(term, index));
    progress = new Progress(directory.createPosition(term, index), configuration);
  }

  private void checkAttached() {
    if (detached) {
      throw new IllegalStateException("member " + directory.member() + " has stopped");
    }
  }
}
