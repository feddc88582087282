package io.deltaspan.consensus;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis options that differ from their defaults. */
final class RatisProperties {
  private static final int MIN_PADDING_BYTES = 4096;

  private RatisProperties() {}

  static RaftProperties createProperties(Path directory, LogSettings settings) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new EndpointRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    setTimeouts(properties, settings);
    setStorageLimits(properties, settings);
    // A nearly full disk needs its space for entries, not for padding.
    long paddingBytes =
        Math.min(
            settings.getPaddingBytes(),
            Math.max(MIN_PADDING_BYTES, directory.toFile().getUsableSpace() / 16));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(paddingBytes));
    // Growing from one voter to two adds half of the new configuration.
    LeaderElection.setMemberMajorityAdd(properties, true);
    // EndpointRpc already serializes appends.
    Log.setAppendEntriesComposeEnabled(properties, false);
    return properties;
  }

  /**
   * Sets how long a leader that has lost its quorum starts no election. Ratis reads the limit of a
   * pause from the same key, so call this after it has built the server, and before the division.
   */
  static void setStepDownWait(RaftProperties properties, LogSettings settings) {
    LeaderElection.setLeaderStepDownWaitTime(
        properties, convertDuration(settings.electionTimeout().multipliedBy(3)));
  }

  private static void setTimeouts(RaftProperties properties, LogSettings settings) {
    Duration timeout = settings.electionTimeout();
    Rpc.setTimeoutMin(properties, convertDuration(timeout));
    Rpc.setTimeoutMax(properties, convertDuration(timeout.multipliedBy(5).dividedBy(3)));
    Rpc.setFirstElectionTimeoutMin(properties, convertDuration(timeout.dividedBy(10)));
    Rpc.setFirstElectionTimeoutMax(properties, convertDuration(timeout.dividedBy(3)));
    Rpc.setSleepTime(properties, convertDuration(settings.getPollInterval()));
    // After a longer pause the leader steps down or the server closes, whatever the timeout scale.
    TimeDuration pauseLimit = convertDuration(Duration.ofDays(36_500));
    LeaderElection.setLeaderStepDownWaitTime(properties, pauseLimit);
    RaftServerConfigKeys.setCloseThreshold(properties, pauseLimit);
    // Requests are never retried, so the cache would only retain responses.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);
  }

  private static void setStorageLimits(RaftProperties properties, LogSettings settings) {
    Log.Appender.setBufferByteLimit(properties, RatisTypes.MAX_ENTRY_SIZE);
    Log.setWriteBufferSize(
        properties, SizeInBytes.valueOf(RatisTypes.MAX_ENTRY_SIZE.getSize() + Long.BYTES));
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(settings.segmentBytes()));
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(settings.segmentBytes()));
    Log.setForceSyncNum(properties, SegmentFile.MAX_UNSYNCED_ENTRY_COUNT);
    Log.setSegmentCacheNumMax(properties, 8);
    // Each follower that catches up costs the leader several copies of one batch.
    Log.Appender.setBufferElementLimit(properties, 256);
    // A dead follower must not prevent purging; it receives a snapshot instead.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, settings.snapshotEntryCount());
    Snapshot.setTriggerWhenStopEnabled(properties, false);
    Snapshot.setRetentionFileNum(properties, 1);
  }

  private static TimeDuration convertDuration(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
  }
}
