package io.deltaspan.consensus;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.Timestamp;

/** The time of a follower's last response, judged by timeouts that may grow while Ratis runs. */
final class FollowerContact {
  private final FollowerInfo follower;
  private final LogSettings settings;
  private volatile Timestamp responseTime;

  FollowerContact(FollowerInfo follower, LogSettings settings) {
    this.follower = follower;
    this.settings = settings;
    responseTime = follower.getLastRpcResponseTime();
  }

  void recordResponse() {
    responseTime = Timestamp.currentTime();
    follower.updateLastRpcResponseTime();
  }

  boolean isResponsive() {
    return responseTime.elapsedTimeMs() < settings.getLeaderTimeout().toMillis();
  }

  /**
   * Returns a view of {@code appender} whose follower has responded in time, until the grace period
   * ends. Ratis's quorum check reads the time through it. No other thread could renew that time
   * reliably, because after a pause of the process the check may run first.
   */
  @SuppressWarnings("ReferenceEquality")
  LogAppender applyGracePeriod(LogAppender appender) {
    InvocationHandler handler =
        (view, method, arguments) -> {
          if (method.getName().equals("equals")) {
            // A failed appender asks Ratis to remove it from a list that holds the view.
            return arguments[0] == view || arguments[0] == appender;
          }
          if (method.getName().equals("getFollower")) {
            renewOverdueTime(appender);
          }
          try {
            return method.invoke(appender, arguments);
          } catch (InvocationTargetException failure) {
            throw failure.getTargetException();
          }
        };
    return (LogAppender)
        Proxy.newProxyInstance(
            LogAppender.class.getClassLoader(), new Class<?>[] {LogAppender.class}, handler);
  }

  /** Ratis also times its heartbeats from the last response, so a renewal must not delay one. */
  private void renewOverdueTime(LogAppender appender) {
    if (follower.getLastRpcResponseTime().elapsedTimeMs() > settings.electionTimeout().toMillis()
        && responseTime.elapsedTimeMs()
            < settings.getGracePeriod().plus(settings.electionTimeout()).toMillis()) {
      follower.updateLastRpcResponseTime();
      appender.triggerHeartbeat();
    }
  }
}
