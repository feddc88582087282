package io.deltaspan.jobs.verify;

import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.engine.mst.ForestOutput;
import io.deltaspan.engine.mst.TerminalForest;
import io.deltaspan.engine.verify.DistanceVerifier;
import io.deltaspan.engine.verify.ForestVerifier;
import io.deltaspan.engine.verify.StoredDistances;
import io.deltaspan.engine.verify.TerminalForestVerifier;
import io.deltaspan.engine.verify.Verdict;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.jobs.mst.MstJob;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a stored result, and its summary, by certificate: a forest, or the next group of sources.
 */
public final class VerifyProgram implements StageProgram {
  /** The most edges times sources per worker in one stage, which keeps a stage to a few seconds. */
  private static final long WORK_PER_WORKER = 400_000_000;

  private static final Pattern VERTEX_KEY = Pattern.compile("(?<=vertex )\\d+");

  private final StageContext context;
  private final AssignedSnapshot snapshot;
  private final JobRecord inputJob;
  private @Nullable DistanceResult distances;

  public VerifyProgram(StageContext context) {
    this.context = context;
    snapshot = context.assignSnapshot();
    inputJob = context.getInputJob();
  }

  @Override
  public Outcome runWorker(Worker worker) {
    return inputJob.request().kind() == JobKind.MST
        ? verifyForest(worker)
        : verifyDistances(worker);
  }

  private Outcome verifyForest(Worker worker) {
    CommittedStage step = inputJob.steps().getFirst();
    ForestOutput stored = StageOutput.decodeDetail(step, ForestOutput.class);
    long[] terminals = MstJob.Spec.decode(inputJob).terminalAddresses();
    if (terminals != null) {
      return verifyTerminalForest(
          worker, terminals, stored, context.getReader().openArtifact(step.artifactId()));
    }
    ForestVerifier.Result result =
        ForestVerifier.verifyForest(
            worker, snapshot, context.getReader().openArtifact(step.artifactId()));
    boolean summaryMatches =
        stored.edgeCount() == result.edgeCount()
            && stored.totalWeight().compareTo(result.totalWeight()) == 0
            && stored.componentCount() == snapshot.layout().vertexCount() - result.edgeCount();
    List<String> mismatches =
        summaryMatches ? List.of() : List.of("the summary does not match the stored forest");
    return createOutcome(worker, 0, result.verdict(), mismatches, true);
  }

  private Outcome verifyTerminalForest(
      Worker worker, long[] terminals, ForestOutput stored, PartSource storedParts) {
    List<String> mismatches = new ArrayList<>();
    if (differsFromRepetition(worker, terminals, stored, storedParts)) {
      mismatches.add("the stored forest differs from a new computation");
    }
    TerminalForestVerifier.Result result =
        TerminalForestVerifier.verifyForest(worker.getExchange(), snapshot, terminals, storedParts);
    if (stored.edgeCount() != result.edgeCount()
        || stored.totalWeight().compareTo(result.totalWeight()) != 0
        || stored.componentCount() != result.treeCount()) {
      mismatches.add("the summary does not match the stored forest");
    }
    if (result
            .totalWeight()
            .compareTo(Objects.requireNonNull(stored.lowerBound()).multiply(BigDecimal.TWO))
        > 0) {
      mismatches.add("the forest weighs more than twice its lower_bound");
    }
    return createOutcome(worker, 0, result.verdict(), mismatches, true);
  }

  /** The lower bound and the choice among valid forests have no certificate. */
  private boolean differsFromRepetition(
      Worker worker, long[] terminals, ForestOutput stored, PartSource storedParts) {
    BitSet differentCells = new BitSet();
    ForestOutput repeated =
        TerminalForest.runForest(
            worker,
            snapshot,
            terminals,
            (cell, content) ->
                differentCells.set(cell, !Arrays.equals(content, storedParts.readPart(cell))));
    return Reductions.matchAny(worker.getExchange(), !differentCells.isEmpty())
        || Objects.requireNonNull(stored.lowerBound())
                .compareTo(Objects.requireNonNull(repeated.lowerBound()))
            != 0;
  }

  /** The workers share one result, since its list of sources can take megabytes. */
  private synchronized DistanceResult openDistances() {
    if (distances == null) {
      distances =
          new DistanceResult(inputJob, snapshot.layout(), context.getReader(), new LongAdder());
    }
    return distances;
  }

  private Outcome verifyDistances(Worker worker) {
    int[] allIndexes =
        context.getJob().request().spec().unpackStrictly(VerifySpec.class).sourceIndexes();
    int doneCount =
        StageOutput.decodeDetails(context.getJob(), VerifyDetail.class).stream()
            .mapToInt(VerifyDetail::sourceCount)
            .sum();
    long capacity =
        WORK_PER_WORKER * worker.getExchange().getWorkerCount() / snapshot.layout().edgeCount();
    int count = Math.clamp(Long.highestOneBit(capacity), 1, allIndexes.length - doneCount);
    int[] indexes = Arrays.copyOfRange(allIndexes, doneCount, doneCount + count);
    DistanceResult stored = openDistances();
    DistanceVerifier.Result result =
        DistanceVerifier.verifyDistances(
            worker,
            snapshot.orientArcs(stored.getSpec().inbound()),
            Arrays.stream(indexes)
                .mapToLong(index -> stored.getSpec().sourceAddresses()[index])
                .toArray(),
            new StoredDistances() {
              @Override
              public long[] readDistances(int cell, int source) {
                return stored.readWords(cell, indexes[source]);
              }

              @Override
              public long[][] readBlock(int cell, int first, int length) {
                return stored.readWords(cell, Arrays.copyOfRange(indexes, first, first + length));
              }
            });
    List<String> mismatches = new ArrayList<>();
    for (int source = 0; source < result.summaries().size(); source++) {
      DistanceVerifier.Summary expected = result.summaries().get(source);
      SourceTotals totals = stored.getTotals(indexes[source]);
      if (totals.reachedCount() != expected.reachedCount()
          || totals.maxDistance() != expected.maximum()
          || totals.distanceSum().compareTo(expected.sum()) != 0) {
        mismatches.add(
            "the summary of source "
                + stored.getSpec().sourceNames().get(indexes[source])
                + " does not match its distances");
      }
    }
    return createOutcome(
        worker, count, result.verdict(), mismatches, doneCount + count == allIndexes.length);
  }

  /**
   * Replaces the vertex keys in {@code violation}, which are all that the engine knows, by their
   * text ids.
   */
  private String nameVertices(String violation) {
    TextIds textIds = LoadDetail.decode(context.getSnapshot()).textIds();
    if (textIds == null) {
      return violation;
    }
    VertexResolver.NameSource names = new VertexResolver.NameSource(snapshot.parts(), textIds);
    return VERTEX_KEY
        .matcher(violation)
        .replaceAll(
            key ->
                Matcher.quoteReplacement(
                    names.findName(snapshot.layout(), Long.parseLong(key.group()))));
  }

  private Outcome createOutcome(
      Worker worker, int sourceCount, Verdict verdict, List<String> mismatches, boolean lastStep) {
    List<String> violations =
        Stream.concat(verdict.violations().stream().map(this::nameVertices), mismatches.stream())
            .toList();
    VerifyDetail detail =
        new VerifyDetail(sourceCount, verdict.violationCount() + mismatches.size(), violations);
    return new Outcome(detail, WorkCounters.collectTraffic(worker.getExchange()), lastStep);
  }
}
