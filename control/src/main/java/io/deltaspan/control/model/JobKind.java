package io.deltaspan.control.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The name of a job type, with the properties that the control plane acts on. A log entry stores
 * them with the name, so its replay does not depend on the registered types. Instances are
 * interned.
 */
public final class JobKind {
  /** What the job's committed artifacts become. The names are a stored format. */
  public enum Output {
    /** One artifact, which the job binds to a new snapshot name. */
    SNAPSHOT,
    /** One artifact, which replaces the index of the job's snapshot. */
    INDEX,
    /** Artifacts that belong to the job, and pin its snapshot until the job is deleted. */
    RESULT,
    /** Only the job's summary. The job needs no free disk, and pins nothing once it has ended. */
    NONE,
    /** Files outside the cluster. The job pins nothing once it has ended. */
    FILES,
    /** Only the summary of a job without a snapshot, which writes or checks a backup. */
    BACKUP,
    /** Snapshots and jobs from a backup, which the job's last commit adds to the catalog. */
    RESTORE
  }

  private static final Map<String, JobKind> KINDS_BY_ENCODING = new ConcurrentHashMap<>();

  // These five are stored by name alone, so their properties must not change.
  public static final JobKind LOAD = intern("LOAD", "LOAD", Output.SNAPSHOT, false);
  public static final JobKind INDEX = intern("INDEX", "INDEX", Output.INDEX, false);
  public static final JobKind SSSP = intern("SSSP", "SSSP", Output.RESULT, true);
  public static final JobKind MST = intern("MST", "MST", Output.RESULT, false);
  public static final JobKind VERIFY = intern("VERIFY", "VERIFY", Output.NONE, false);

  private final String encoding;
  private final String name;
  private final Output output;
  private final boolean readsIndex;

  private JobKind(String encoding, String name, Output output, boolean readsIndex) {
    this.encoding = encoding;
    this.name = name.toLowerCase(Locale.ROOT);
    this.output = output;
    this.readsIndex = readsIndex;
  }

  /**
   * Returns the kind of a further job type.
   *
   * @param name without a colon
   * @param readsIndex whether the snapshot's index, if it has one, is an input of every stage
   */
  public static JobKind of(String name, Output output, boolean readsIndex) {
    return intern(name + ":" + output + ":" + readsIndex, name, output, readsIndex);
  }

  private static JobKind intern(String encoding, String name, Output output, boolean readsIndex) {
    return KINDS_BY_ENCODING.computeIfAbsent(
        encoding, _ -> new JobKind(encoding, name, output, readsIndex));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static JobKind decode(String encoding) {
    JobKind known = KINDS_BY_ENCODING.get(encoding);
    if (known != null) {
      return known;
    }
    String[] fields = encoding.split(":", -1);
    if (fields.length != 3) {
      throw new IllegalArgumentException("the job kind '" + encoding + "' has no properties");
    }
    return of(fields[0], Output.valueOf(fields[1]), Boolean.parseBoolean(fields[2]));
  }

  @JsonValue
  String encode() {
    return encoding;
  }

  /** Returns the name that the API shows, in lower case. */
  public String getName() {
    return name;
  }

  public boolean createsSnapshot() {
    return output == Output.SNAPSHOT;
  }

  public boolean buildsIndex() {
    return output == Output.INDEX;
  }

  /** Returns whether the job adds to the snapshot's current index, which stays usable. */
  public boolean extendsIndex() {
    return buildsIndex() && readsIndex;
  }

  /** Returns whether the job's artifact belongs to a snapshot, rather than to the job. */
  public boolean isBuild() {
    return createsSnapshot() || buildsIndex();
  }

  public boolean storesResult() {
    return output == Output.RESULT;
  }

  public boolean needsDisk() {
    return isBuild() || storesResult() || restoresBackup();
  }

  public boolean writesFiles() {
    return output == Output.FILES;
  }

  /** Returns whether the job has no snapshot, and its artifacts are released when it ends. */
  public boolean usesBackup() {
    return output == Output.BACKUP || restoresBackup();
  }

  public boolean restoresBackup() {
    return output == Output.RESTORE;
  }

  /** Returns whether the job reads or writes files outside the cluster, which may hang. */
  public boolean accessesFiles() {
    return writesFiles() || usesBackup();
  }

  public boolean readsIndex() {
    return readsIndex;
  }

  @Override
  public String toString() {
    return name;
  }
}
