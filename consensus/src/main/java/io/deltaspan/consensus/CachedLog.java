package io.deltaspan.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/**
 * What a stopped member still has in memory: the state, and the entries after it. Its log can be
 * written again from these, so damage to the files of running voters loses nothing, even on all.
 *
 * @param applied the position of the state, or null if a failure has left it inconsistent
 * @param entries consecutive entries of the log; those up to {@code applied} are ignored
 * @param flushIndex the last entry that the member may have acknowledged
 */
record CachedLog(
    MemberDirectory directory,
    StateAdapter.@Nullable Progress applied,
    LogPosition committed,
    List<LogEntryProto> entries,
    long flushIndex) {
  /** Applies the remaining entries to {@code state}, and returns its position. Call it once. */
  StateAdapter.Progress applyEntries(ReplicatedState state) throws IOException {
    if (applied == null) {
      throw new IOException("the state in memory is incomplete");
    }
    LogPosition last = applied.position();
    Configuration configuration = applied.configuration();
    for (LogEntryProto entry : entries) {
      if (entry.getIndex() == last.index() && entry.getTerm() != last.term()) {
        break; // A later leader has replaced this entry and those after it.
      }
      if (entry.getIndex() == last.index() + 1) {
        if (entry.hasConfigurationEntry()) {
          configuration = RatisTypes.toConfiguration(entry.getConfigurationEntry());
        } else if (entry.hasStateMachineLogEntry()) {
          RatisTypes.applyEntry(entry, state);
        }
        last = directory.createPosition(entry.getTerm(), entry.getIndex());
      }
    }
    if (last.index() < flushIndex) {
      throw new IOException("entry " + (last.index() + 1) + " is not in memory");
    }
    return new StateAdapter.Progress(last, configuration);
  }

  /** Stores {@code state}, which is at {@code last}, as a new log, and returns its path. */
  Path writeLog(StateAdapter.Progress last, ReplicatedState state) throws IOException {
    MemberDirectory target =
        new MemberDirectory(
            getRestoredPath(directory.path()), directory.member(), directory.history(), committed);
    target.createDirectory();
    target.writeSnapshot(last.position(), last.configuration(), state);
    return target.path();
  }

  static Path getRestoredPath(Path original) {
    return Path.of(original + "-restored");
  }
}
