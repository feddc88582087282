package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.query.LevelDataflow.ValueKey;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.result.SourceBatchPart.ColumnReference;
import io.deltaspan.runtime.StageNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Computes the columns of a root's block in a batch that has a {@link ReferenceBatch}. */
record CoreDifferences(
    StageNode node,
    DistanceLayout layout,
    IndexedBatchPlan plan,
    LevelDataflow dataflow,
    ReferenceRows reference) {
  private record EarlierRows(int inputCount, InputRows rows) {}

  /**
   * Returns a part with the core of each source of the block {@code key}, or with an empty column
   * if the reference has the same. {@code rows} has those of all sources that do not name the
   * reference.
   */
  CompletableFuture<byte[]> computeCores(ValueKey key, InputRows rows) {
    int level = key.level();
    int from = key.source();
    int to = from + rows.sourceCount();
    int[] sources = rows.listSourcesOutside(reference.getId());
    if (sources.length == 0) {
      return CompletableFuture.completedFuture(encodeCores(new long[to - from][0]));
    }
    CompletableFuture<GroupIndex> group = dataflow.loadGroup(level, key.group());
    CompletableFuture<@Nullable EarlierRows> earlier =
        reference.hasRows(level, key.group())
            ? reference
                .loadGroup(level, key.group())
                .thenCombine(
                    reference.fetchRows(level, key.group(), from, to),
                    (index, fetched) -> new EarlierRows(index.program().inputCount(), fetched))
            : CompletableFuture.completedFuture(null);
    return CompletableFuture.allOf(group, earlier)
        .thenCompose(
            _ -> {
              SweepProgram program = group.join().program();
              return node.submitWork(
                  plan.computeReservation(
                      4L * Long.BYTES * program.countInputWords() * sources.length),
                  () -> {
                    long startNanos = System.nanoTime();
                    long[][] cores =
                        subtractCores(program.inputCount(), sources, rows, earlier.join());
                    byte[] part = encodeCores(cores);
                    node.recordPhase("compare level " + (level + 1), startNanos);
                    return part;
                  });
            });
  }

  private long[][] subtractCores(
      int inputCount, int[] sources, InputRows rows, @Nullable EarlierRows earlier) {
    DistanceRows current = decodeRows(inputCount, sources, rows);
    BitSet changedLanes = new BitSet();
    if (earlier == null || earlier.inputCount() != inputCount) {
      changedLanes.set(0, sources.length);
    } else {
      changedLanes = current.findChangedColumns(decodeRows(inputCount, sources, earlier.rows()));
    }
    long[][] cores = new long[rows.sourceCount()][0];
    changedLanes.stream().forEach(lane -> cores[sources[lane]] = current.copyColumn(lane));
    return cores;
  }

  private DistanceRows decodeRows(int inputCount, int[] sources, InputRows rows) {
    DistanceRows decoded = new DistanceRows(layout);
    decoded.resize(inputCount, sources.length);
    rows.loadRows(sources, decoded);
    return decoded;
  }

  private byte[] encodeCores(long[][] cores) {
    SourceBatchPart part = new SourceBatchPart(cores.length);
    int wordCount = layout.getWordCount();
    for (long[] core : cores) {
      part.appendColumn(core, core.length / wordCount, wordCount, 0, 0);
    }
    return part.toByteArray();
  }

  /** Returns a part that has each source's column of {@code seeds}, and then of {@code cores}. */
  static byte[] interleaveColumns(byte[] seeds, byte[] cores) {
    List<ColumnReference> columns = new ArrayList<>();
    for (int source = 0; source < SourceBatchPart.readSourceCount(seeds); source++) {
      columns.add(new ColumnReference(seeds, source));
      columns.add(new ColumnReference(cores, source));
    }
    return SourceBatchPart.joinColumns(new byte[0], columns, new byte[0]);
  }
}
