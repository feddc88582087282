package io.deltaspan.consensus;

import java.io.IOException;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs Ratis's sender for one follower, and replaces it if it fails while a new member catches up.
 * Ratis replaces only the senders of the configuration's members, and would leave the change of
 * voters without one.
 */
final class RetryingLogAppender extends LogAppenderBase {
  private static final Logger RETRY_LOG = LoggerFactory.getLogger(RetryingLogAppender.class);

  /** Never started; it runs in this appender's thread. */
  private volatile LogAppender sender;

  RetryingLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    super(division, leader, follower);
    sender = createSender();
  }

  @Override
  public void run() throws InterruptedException, IOException {
    while (isRunning()) {
      try {
        sender.run();
        return;
      } catch (IOException | RuntimeException | OutOfMemoryError failure) {
        if (!isRunning() || getServer().getRaftConf().getPeer(getFollowerId()) != null) {
          throw failure;
        }
        getServer().properties().rpcSleepTime().sleep();
        RETRY_LOG.warn("restarting the sender of new member {}", getFollowerId(), failure);
        sender = createSender();
      }
    }
  }

  private LogAppender createSender() {
    return LogAppender.newLogAppenderDefault(getServer(), getLeaderState(), getFollower());
  }

  @Override
  public CompletableFuture<LifeCycle.State> stopAsync() {
    CompletableFuture<LifeCycle.State> stopped = super.stopAsync();
    var _ = sender.stopAsync();
    return stopped;
  }

  @Override
  public AwaitForSignal getEventAwaitForSignal() {
    return sender.getEventAwaitForSignal();
  }

  @Override
  public void triggerHeartbeat() {
    sender.triggerHeartbeat();
  }

  @Override
  public long getCallId() {
    return sender.getCallId();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return sender.getCallIdComparator();
  }
}
