package io.deltaspan.jobs.export;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.jobs.JobRows;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.rows.RowSource;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * One task per part file. The export directory may hang, so a file is written while its task is
 * prepared, on a thread of the stage. The task itself only stores the file's size.
 */
final class ExportTasks implements TaskSet {
  private static final Duration SIZE_CHECK_INTERVAL = Duration.ofSeconds(2);

  /** About this many nodes list the draft per {@link #SIZE_CHECK_INTERVAL}. */
  private static final int CHECKING_NODE_COUNT = 8;

  private final ExportSpec spec;
  private final ExportDirectory directory;
  private final JobRows jobRows;
  private final ThreadPoolExecutor writers;
  private final int nodeCount;
  private final TableFormat format;
  private final List<List<ExportPiece>> parts;
  private final Map<Integer, CompletableFuture<Long>> writes = new ConcurrentHashMap<>();
  private final AtomicLong checkedAtNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong tableCount = new AtomicLong();

  ExportTasks(
      ExportSpec spec, ExportDirectory directory, JobRows jobRows, int threadCount, int nodeCount) {
    // Two parts per thread, so that a node encodes one while it syncs another.
    writers =
        new ThreadPoolExecutor(
            2 * threadCount,
            2 * threadCount,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("export").daemon().factory());
    writers.allowCoreThreadTimeOut(true);
    this.nodeCount = nodeCount;
    this.spec = spec;
    this.directory = directory;
    this.jobRows = jobRows;
    format = TableFormat.parse(spec.plan().export().format());
    parts = cutParts(spec.plan());
  }

  /** Returns the splits of each part: consecutive ones of one cell, or one batch. */
  static List<List<ExportPiece>> cutParts(ExportPlan plan) {
    List<List<ExportPiece>> parts = new ArrayList<>();
    plan.streamPieces()
        .forEachOrdered(
            split -> {
              if (split.index() % ExportSpec.SPLITS_PER_PART == 0) {
                parts.add(new ArrayList<>());
              }
              parts.getLast().add(split);
            });
    return parts;
  }

  static long sumSizes(List<byte[]> totals) {
    return totals.stream().mapToLong(total -> ByteBuffer.wrap(total).getLong()).sum();
  }

  private static byte[] encodeSize(long sizeBytes) {
    return ByteBuffer.allocate(Long.BYTES).putLong(sizeBytes).array();
  }

  @Override
  public List<Task> listTasks() {
    return IntStream.range(0, parts.size())
        .mapToObj(
            index ->
                new Task(
                    parts.get(index).getFirst().cell(), new int[] {index}, parts.get(index).size()))
        .toList();
  }

  @Override
  public long estimateMemoryBytes(int taskIndex) {
    return 0;
  }

  @Override
  public CompletableFuture<?> prepareTask(int taskIndex) {
    CompletableFuture<Long> write = new CompletableFuture<>();
    writes.put(taskIndex, write);
    writers.execute(
        () -> {
          try {
            write.complete(writePart(taskIndex, write));
          } catch (IOException | RuntimeException | OutOfMemoryError failure) {
            write.completeExceptionally(describeFailure(failure));
          }
        });
    return write;
  }

  private long writePart(int taskIndex, CompletableFuture<?> write) throws IOException {
    requireActive(write);
    RowSource rows = jobRows.openRows(spec.origin().jobId(), ReadResources.STAGE_TIMEOUT);
    List<ExportPiece> splits = parts.get(taskIndex);
    long sizeBytes;
    try (var _ =
        jobRows.getResources().reserveFileSplit(rows.estimateSplitBytes(splits.getFirst()))) {
      sizeBytes =
          directory.writePart(
              spec.draftId(),
              spec.formatPartName(taskIndex),
              output -> writeSplits(rows, splits, write, output));
    }
    checkWrittenSize();
    return sizeBytes;
  }

  private void writeSplits(
      RowSource rows, List<ExportPiece> splits, CompletableFuture<?> write, OutputStream output)
      throws IOException {
    TableJoiner joiner = format.createJoiner(output);
    rows.gatherSplits(
        spec.plan().export(),
        splits.iterator(),
        1,
        table -> {
          requireActive(write);
          joiner.appendTable(table);
          tableCount.incrementAndGet();
        });
    joiner.finishFile();
  }

  private static void requireActive(CompletableFuture<?> write) {
    if (write.isDone()) {
      throw describeRelease();
    }
  }

  private static DeltaspanException describeRelease() {
    return new DeltaspanException(ErrorCode.UNAVAILABLE, "the task was released");
  }

  /** Lists the parts of all nodes, at most once per {@link #SIZE_CHECK_INTERVAL}. */
  private void checkWrittenSize() throws IOException {
    long lastNanos = checkedAtNanos.get();
    long nowNanos = System.nanoTime();
    if (directory.store().getAvailableBytes() < 0
        || (nowNanos - lastNanos > SIZE_CHECK_INTERVAL.toNanos()
            && checkedAtNanos.compareAndSet(lastNanos, nowNanos)
            && ThreadLocalRandom.current().nextInt(nodeCount) < CHECKING_NODE_COUNT)) {
      long writtenBytes = ExportDirectory.sumSizes(directory.listDraftParts(spec.draftId()));
      directory.checkSize("takes at least", writtenBytes, writtenBytes, spec.maxSizeBytes());
    }
  }

  private DeltaspanException describeFailure(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException _ ->
          new DeltaspanException(
              ErrorCode.INVALID_INPUT,
              "a node cannot see %s; the export directory must be one file system that all nodes share"
                  .formatted(directory.store().openDraft(spec.draftId()).getLocation("")));
      case IOException cause -> directory.describeFailure(cause);
      default -> DeltaspanException.from(failure);
    };
  }

  @Override
  public void runTask(int taskIndex, TaskContext context) {
    CompletableFuture<Long> write = writes.get(taskIndex);
    if (write == null || write.state() != CompletableFuture.State.SUCCESS) {
      throw describeRelease();
    }
    context.writePart(taskIndex, encodeSize(write.resultNow()));
  }

  @Override
  public void releaseTask(int taskIndex) {
    CompletableFuture<Long> write = writes.remove(taskIndex);
    if (write != null) {
      write.completeExceptionally(describeRelease());
    }
  }

  @Override
  public long countWork() {
    return tableCount.get();
  }

  @Override
  public void close() {
    writes.keySet().forEach(this::releaseTask);
  }

  @Override
  public byte[] readTotals(int partIndex, byte[] content) {
    return content;
  }

  @Override
  public byte[] addTotals(List<byte[]> operands) {
    return encodeSize(sumSizes(operands));
  }
}
