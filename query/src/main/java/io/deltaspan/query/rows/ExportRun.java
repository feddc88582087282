package io.deltaspan.query.rows;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ServerExport;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.OrderedWindow;
import io.deltaspan.query.ScatterGather.Request;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.storage.BlobId;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One node's run of a server-side export: its parts, their size checks, and their progress. */
final class ExportRun {
  /** A part has the splits from {@code firstSplit} to {@code endIndex}, exclusive, or one batch. */
  record PartCall(
      ResultCatalog.Reference result,
      String name,
      String fingerprint,
      int partIndex,
      ExportPiece firstSplit,
      int endIndex) {
    Iterator<ExportPiece> iterateSplits() {
      ExportPiece first = firstSplit;
      return IntStream.range(first.index(), endIndex)
          .mapToObj(
              index ->
                  new ExportPiece(
                      first.export(), first.cell(), index, first.vertexIndexes(), first.batch()))
          .iterator();
    }
  }

  private static final int SPLITS_PER_PART = 16;
  private static final int SAMPLE_SPLIT_COUNT = 8;

  /** An export leaves this share of its disk free, which the nodes' data may be on too. */
  private static final int FREE_SPACE_DIVISOR = 20;

  private static final long MAX_FREE_SPACE_BYTES = 16L << 30;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(10);

  final CompletableFuture<Void> completion = new CompletableFuture<>();

  private final ResultCatalog.Reference reference;
  private final long artifactId;
  private final ExportDirectory directory;
  private final ExportPlan plan;
  private final long maxSizeBytes;
  private final List<PartCall> calls = new ArrayList<>();
  private final List<ExportDirectory.Part> parts = Collections.synchronizedList(new ArrayList<>());
  private final AtomicLong sizeBytes = new AtomicLong();
  private volatile ExportDirectory.@Nullable Origin origin;

  /** The parts that the run which this one replaces had finished, or -1. */
  private final int predecessorPartCount;

  /** Completes when {@code parts} has more entries than {@code predecessorPartCount}. */
  private final CompletableFuture<Void> progress = new CompletableFuture<>();

  private final Duration progressTimeout;
  private final long startNanos = System.nanoTime();

  /** How long the run took to fail, if it did so without {@link #progress}. */
  private volatile Duration repeatedFailureDuration = Duration.ZERO;

  ExportRun(
      ResultCatalog.Result result,
      ResultCatalog.Reference reference,
      ExportDirectory directory,
      ExportPlan plan,
      long maxSizeBytes,
      @Nullable ExportRun predecessor) {
    predecessorPartCount = predecessor == null ? -1 : predecessor.parts.size();
    progressTimeout =
        predecessor == null
            ? PROGRESS_TIMEOUT
            : PROGRESS_TIMEOUT.plus(predecessor.repeatedFailureDuration.multipliedBy(2));
    recordProgress();
    // A run outlives the pin of its job, so it must not keep the result.
    this.reference = reference;
    artifactId = result.getBlobId(0).artifactId();
    this.directory = directory;
    this.plan = plan;
    this.maxSizeBytes = maxSizeBytes;
    plan.streamPieces()
        .forEachOrdered(
            split -> {
              ExportPiece first =
                  split.index() % SPLITS_PER_PART == 0 ? split : calls.removeLast().firstSplit();
              calls.add(
                  new PartCall(
                      reference,
                      directory.name(),
                      directory.fingerprint(),
                      calls.size(),
                      first,
                      split.index() + 1));
            });
  }

  /** Binds the run to the start of the export that is staged now. */
  void recordOrigin() throws IOException {
    origin = directory.findOrigin().orElse(null);
  }

  /**
   * Returns whether the export has been cancelled and started again since {@link #recordOrigin}.
   */
  boolean isSuperseded() throws IOException {
    return directory.findOrigin().filter(staged -> !staged.equals(origin)).isPresent();
  }

  /**
   * Synchronized, so that {@link #hasStaleFailure} sees every failure that the listing has shown.
   */
  synchronized void recordFailure(Throwable failure) {
    directory.markInterrupted();
    if (!progress.isDone()) {
      repeatedFailureDuration = Duration.ofNanos(System.nanoTime() - startNanos);
    }
    completion.completeExceptionally(failure);
  }

  /**
   * Returns whether the run has failed for a cause that may not apply to a request with {@code
   * requestedMaxSizeBytes} that arrives now. Only another run can tell, since the cause may have
   * been removed, and the export resumed on any node. A failure that clients retry needs no check.
   */
  synchronized boolean hasStaleFailure(long requestedMaxSizeBytes) {
    if (!completion.isCompletedExceptionally()) {
      return false;
    }
    return sizeBytes.get() > maxSizeBytes
        ? exceedsOtherLimit(requestedMaxSizeBytes)
        : !ServerExports.isRetried(DeltaspanException.from(completion.exceptionNow()));
  }

  /** Returns whether the run has exceeded a limit other than {@code requestedMaxSizeBytes}. */
  boolean exceedsOtherLimit(long requestedMaxSizeBytes) {
    return sizeBytes.get() > maxSizeBytes && maxSizeBytes != requestedMaxSizeBytes;
  }

  private void recordProgress() {
    if (parts.size() > predecessorPartCount) {
      progress.complete(null);
    }
  }

  /**
   * Waits until this run has ended or has more parts than {@code predecessorPartCount}, so that the
   * request that restarts a failed export gets the failure if it recurs. If it recurs only after
   * {@code progressTimeout}, the next run gets a longer timeout.
   */
  void awaitProgress() {
    Futures.awaitResult(
        CompletableFuture.anyOf(progress, completion.exceptionally(_ -> null))
            .completeOnTimeout(null, progressTimeout.toMillis(), TimeUnit.MILLISECONDS));
  }

  int countParts() {
    return calls.size();
  }

  /** Refuses an export that would exceed its limit or the disk, by the size of some splits. */
  void checkEstimatedSize(SplitService splits) throws IOException {
    long splitCount = plan.countPieces();
    long availableBytes = getAvailableBytes() + directory.measureStagedParts().getSum();
    // Quotes may double the size of CSV.
    if (2 * splitCount * plan.pieceSizeBytes() <= Math.min(maxSizeBytes, availableBytes)) {
      return;
    }
    long[] indexes =
        new Random(0)
            .longs(0, splitCount)
            .distinct()
            .limit(Math.min(splitCount, SAMPLE_SPLIT_COUNT))
            .sorted()
            .toArray();
    AtomicLong index = new AtomicLong();
    AtomicLong sampleBytes = new AtomicLong();
    splits.gatherSplits(
        reference,
        plan.streamPieces()
            .filter(_ -> Arrays.binarySearch(indexes, index.getAndIncrement()) >= 0)
            .iterator(),
        2,
        table -> sampleBytes.addAndGet(table.length));
    checkSize("would take about", sampleBytes.get() * splitCount / indexes.length, availableBytes);
  }

  private void checkSize(String verb, long exportBytes, long availableBytes) {
    if (exportBytes > maxSizeBytes || exportBytes > availableBytes) {
      String reason =
          exportBytes > availableBytes
              ? "%s has room for %s".formatted(directory.root(), formatBytes(availableBytes))
              : "its limit is %s, which --max-size raises".formatted(formatBytes(maxSizeBytes));
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the export %s %s, and %s; select fewer rows with --source, --targets-file, --max-distance or --nearest"
              .formatted(verb, formatBytes(exportBytes), reason));
    }
  }

  private static String formatBytes(long bytes) {
    return String.format(Locale.ROOT, "%,d MiB", Math.ceilDiv(Math.max(0, bytes), 1 << 20));
  }

  private long getAvailableBytes() {
    File disk = directory.root().toAbsolutePath().toFile();
    while (!disk.exists()) {
      disk = disk.getParentFile();
    }
    return disk.getUsableSpace()
        - Math.min(MAX_FREE_SPACE_BYTES, disk.getTotalSpace() / FREE_SPACE_DIVISOR);
  }

  /** Writes and commits all parts, {@code windowSize} at a time. */
  void writeParts(
      int windowSize,
      Function<List<Request<PartCall>>, CompletableFuture<List<ExportDirectory.Part>>> writer)
      throws IOException {
    // Spreads each window over the nodes, since consecutive cells have the same holders.
    List<PartCall> shuffled = new ArrayList<>(calls);
    Collections.shuffle(shuffled, new Random(0));
    OrderedWindow.runTasks(
        shuffled.iterator(),
        () -> windowSize,
        call ->
            writer.apply(
                List.of(new Request<>(new BlobId(artifactId, call.firstSplit().cell()), call))),
        written -> {
          // Another node's run of this export may have failed and marked the directory as
          // interrupted.
          directory.markRunning();
          parts.addAll(written);
          recordProgress();
          long writtenBytes = sizeBytes.addAndGet(written.getFirst().sizeBytes());
          checkSize("takes at least", writtenBytes, writtenBytes + getAvailableBytes());
        });
    directory.commitParts(
        reference.jobId(),
        parts.stream().sorted(Comparator.comparing(ExportDirectory.Part::name)).toList());
  }

  ServerExport describeProgress() {
    return new ServerExport(
        "running",
        directory.getPath().toString(),
        calls.size(),
        parts.size(),
        sizeBytes.get(),
        plan.notes());
  }
}
