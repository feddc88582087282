package io.deltaspan.jobs;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.query.result.SsspDetail;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.runtime.WorkCounters;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a list of jobs shows of a job's details. The catalog keeps it, in about 50 bytes, when they
 * move into a blob.
 *
 * @param sourceCount 0 unless the job is a running or complete shortest-path job
 * @param plan that of the last wave of such a job
 * @param createdSnapshotId that of a complete load; the totals of earlier releases lack it
 */
public record JobTotals(
    long superstepCount,
    long bytesSent,
    long frameCount,
    double relaxationsPerArc,
    double workImbalance,
    double receiveImbalance,
    int stepCount,
    long resultBytes,
    int sourceCount,
    int storedSourceCount,
    IndexUse indexUse,
    @Nullable SearchPlan plan,
    @Nullable Long createdSnapshotId) {
  private static final int FORMAT_VERSION = 1;

  /**
   * How a job has used the index or, before its first stage, will. The order is a stored format.
   */
  public enum IndexUse {
    NOT_APPLICABLE,
    USED,
    /** The user declined it, or a plain search is as fast. */
    SKIPPED,
    /** Some sources were searched without an index that would have helped. */
    MISSING
  }

  /** {@code spec} is null unless {@code job} has sources. */
  public static JobTotals sumStages(JobRecord job, SsspSpec.@Nullable Search spec) {
    List<StageOutput> outputs = job.steps().stream().map(StageOutput::decode).toList();
    WorkCounters counters =
        outputs.stream().map(StageOutput::counters).reduce(WorkCounters.ZERO, WorkCounters::add);
    List<SsspDetail> waves =
        spec == null
            ? List.of()
            : outputs.stream()
                .map(output -> Json.fromTree(output.detail(), SsspDetail.class))
                .toList();
    return new JobTotals(
        counters.superstepCount(),
        counters.bytesSent(),
        counters.frameCount(),
        (double) counters.relaxationCount() / Math.max(1, counters.reachedArcCount()),
        counters.meanWork() > 0 ? counters.busiestWork() / counters.meanWork() : 1,
        counters.receiveImbalance(),
        outputs.size(),
        outputs.stream().mapToLong(StageOutput::sizeBytes).sum(),
        spec == null ? 0 : spec.sourceAddresses().length,
        waves.stream().mapToInt(wave -> wave.wave().sources().size()).sum(),
        spec == null ? IndexUse.NOT_APPLICABLE : findIndexUse(job, spec, waves),
        spec == null ? null : waves.isEmpty() ? spec.plan() : waves.getLast().plan(),
        findCreatedSnapshotId(job));
  }

  public static @Nullable Long findCreatedSnapshotId(JobRecord job) {
    return job.status().kind().createsSnapshot() && job.state() == JobState.COMPLETE
        ? job.steps().getLast().artifactId()
        : null;
  }

  public JobTotals mapSnapshotId(LongUnaryOperator mapping) {
    return new JobTotals(
        superstepCount,
        bytesSent,
        frameCount,
        relaxationsPerArc,
        workImbalance,
        receiveImbalance,
        stepCount,
        resultBytes,
        sourceCount,
        storedSourceCount,
        indexUse,
        plan,
        createdSnapshotId == null ? null : mapping.applyAsLong(createdSnapshotId));
  }

  private static IndexUse findIndexUse(
      JobRecord job, SsspSpec.Search spec, List<SsspDetail> waves) {
    if (waves.isEmpty() ? spec.indexMissing() : waves.stream().anyMatch(SsspDetail::indexMissing)) {
      return IndexUse.MISSING;
    }
    boolean used =
        waves.isEmpty()
            ? job.request().usesIndex()
            : waves.stream().allMatch(wave -> wave.indexArtifactId() != 0);
    return used ? IndexUse.USED : IndexUse.SKIPPED;
  }

  @SuppressWarnings("EnumOrdinal")
  public static JobTotals decode(byte[] encoded) {
    ByteReader input = FormatVersion.openPart(encoded, "a job's totals", FORMAT_VERSION);
    long superstepCount = input.getVarLong();
    long bytesSent = input.getVarLong();
    long frameCount = input.getVarLong();
    double relaxationsPerArc = Double.longBitsToDouble(input.getLong());
    double workImbalance = Double.longBitsToDouble(input.getLong());
    double receiveImbalance = Double.longBitsToDouble(input.getLong());
    int stepCount = input.getVarInt();
    long resultBytes = input.getVarLong();
    int sourceCount = input.getVarInt();
    int storedSourceCount = input.getVarInt();
    IndexUse indexUse = IndexUse.values()[input.getByte()];
    boolean isSearch = indexUse != IndexUse.NOT_APPLICABLE;
    return new JobTotals(
        superstepCount,
        bytesSent,
        frameCount,
        relaxationsPerArc,
        workImbalance,
        receiveImbalance,
        stepCount,
        resultBytes,
        sourceCount,
        storedSourceCount,
        indexUse,
        isSearch && input.hasRemaining() ? SearchPlan.read(input) : null,
        !isSearch && input.hasRemaining() ? input.getVarLong() : null);
  }

  @SuppressWarnings("EnumOrdinal")
  public byte[] encode() {
    ByteWriter output =
        new ByteWriter()
            .putByte(FORMAT_VERSION)
            .putVarLong(superstepCount)
            .putVarLong(bytesSent)
            .putVarLong(frameCount)
            .putLong(Double.doubleToLongBits(relaxationsPerArc))
            .putLong(Double.doubleToLongBits(workImbalance))
            .putLong(Double.doubleToLongBits(receiveImbalance))
            .putVarLong(stepCount)
            .putVarLong(resultBytes)
            .putVarLong(sourceCount)
            .putVarLong(storedSourceCount)
            .putByte(indexUse.ordinal());
    if (createdSnapshotId != null) {
      output.putVarLong(createdSnapshotId);
    }
    return (plan == null ? output : plan.write(output)).toByteArray();
  }
}
