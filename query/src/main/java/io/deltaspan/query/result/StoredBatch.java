package io.deltaspan.query.result;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.engine.hierarchy.query.IndexedBatchReader;
import io.deltaspan.engine.hierarchy.query.NearestSweep;
import io.deltaspan.engine.hierarchy.query.PackedCells;
import io.deltaspan.engine.hierarchy.query.ReferenceBatch;
import io.deltaspan.engine.hierarchy.query.SweepCache;
import io.deltaspan.engine.plan.SearchPlanner;
import io.deltaspan.engine.strategy.BatchReader;
import io.deltaspan.engine.strategy.DistanceBlock;
import io.deltaspan.engine.strategy.SourceDistances;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.query.artifact.ArtifactReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The distances of one batch, in any encoding. Sources are indexes within the batch. */
final class StoredBatch {
  private record CellColumn(int cellIndex, int source) implements PartSource.DerivedKey<long[]> {}

  private record BatchColumns(ColumnCache cache, long artifactId) implements SweepCache {
    @Override
    public <T> T getValue(
        PartSource.DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
      return cache.getValue(
          new ColumnCache.Key(artifactId, key),
          () -> {
            T value = function.get();
            return new ColumnCache.Entry<>(value, sizeInBytes.applyAsLong(value));
          });
    }

    @Override
    public void prefetchValue(PartSource.DerivedKey<?> key, Runnable loader) {
      if (!cache.containsKey(new ColumnCache.Key(artifactId, key))) {
        // The reader of the value shares or repeats a failure.
        var _ = CompletableFuture.runAsync(loader, Thread::startVirtualThread);
      }
    }
  }

  private final PartSource parts;
  private final Cache<Integer, long[]> minimaOfCell =
      Caffeine.newBuilder().softValues().executor(Runnable::run).build();
  private final int sourceCount;
  private final SnapshotLayout layout;
  private final List<Long> artifactIds;
  private final BatchReader reader;

  StoredBatch(
      CommittedStage step,
      ArtifactReader artifacts,
      long snapshotArtifactId,
      SnapshotLayout layout,
      boolean inbound) {
    SsspDetail detail = StageOutput.decodeDetail(step, SsspDetail.class);
    sourceCount = detail.wave().sources().size();
    this.layout = layout;
    SsspDetail.Reference reference = detail.reference();
    artifactIds =
        Stream.concat(
                Stream.of(step.artifactId(), detail.indexArtifactId()).filter(id -> id != 0),
                Stream.ofNullable(reference)
                    .flatMap(each -> Stream.of(each.artifactId(), each.indexArtifactId())))
            .toList();
    ReferenceBatch referenceBatch =
        reference == null
            ? null
            : new ReferenceBatch(
                reference.openParts(artifacts, layout.countCells()),
                artifacts.openArtifact(reference.indexArtifactId()).orientArcs(inbound));
    PartSource indexParts = artifacts.openArtifact(detail.indexArtifactId());
    PartSource storedParts = artifacts.openArtifact(step.artifactId());
    parts =
        detail.packedLevel() == null
            ? storedParts
            : new PackedCells(
                storedParts, indexParts, layout.countCells(), detail.packedLevel(), referenceBatch);
    reader =
        SearchPlanner.findStrategy(detail.findMethod())
            .openReader(
                layout,
                artifacts.openArtifact(snapshotArtifactId).orientArcs(inbound),
                indexParts.orientArcs(inbound),
                parts);
  }

  /** Returns each source's smallest distance in the cell. */
  long[] readMinima(int cellIndex) {
    return minimaOfCell.get(
        cellIndex, _ -> SourceBatchPart.readMinima(parts, cellIndex, sourceCount));
  }

  int getSourceCount() {
    return sourceCount;
  }

  List<Long> listArtifactIds() {
    return artifactIds;
  }

  /** Returns the cell's group in the index; without one, each cell is a group. */
  int findGroup(int cellIndex) {
    return reader.findGroupIndex(cellIndex);
  }

  /** Returns the unrounded distances of all owned vertices, for each of {@code sources}. */
  List<long[]> readWords(int cellIndex, int[] sources) {
    return reader.readColumns(cellIndex, sources);
  }

  DistanceBlock readRows(int cellIndex, int[] sources) {
    return reader.readRows(layout.weightFormat().toDistanceLayout(), cellIndex, sources);
  }

  /**
   * With the index, distances are computed on demand. Otherwise {@code wholeReader} decodes them
   * for each cell.
   */
  SourceDistances openSource(
      int source, int sourceCell, ColumnCache cache, IntFunction<long[]> wholeReader) {
    SweepCache columns = new BatchColumns(cache, artifactIds.getFirst());
    if (reader instanceof IndexedBatchReader indexed) {
      return indexed.openSource(source, sourceCell, columns);
    }
    DistanceLayout arithmetic = layout.weightFormat().toDistanceLayout();
    Int2ObjectMap<long[]> wordsOfCell = new Int2ObjectOpenHashMap<>();
    return (cellIndex, localIndex) ->
        arithmetic.getDistance(
            wordsOfCell.computeIfAbsent(
                cellIndex,
                _ ->
                    columns.getValue(
                        new CellColumn(cellIndex, source),
                        () -> wholeReader.apply(cellIndex),
                        words -> 8L * words.length)),
            localIndex);
  }

  /**
   * Returns the rounded distances by cell, source and vertex. Cells whose stored tables lack some
   * of their {@code localIndexes} are swept, which {@code sweptColumnCount} counts for each source.
   */
  long[][][] readTables(
      int[] cellIndexes, List<int[]> localIndexes, int[] sources, LongAdder sweptColumnCount) {
    long[][][] tables = new long[cellIndexes.length][sources.length][];
    Map<Integer, IntList> sweptMembersByGroup = new TreeMap<>();
    for (int member = 0; member < tables.length && sources.length > 0; member++) {
      long[][] stored =
          reader instanceof IndexedBatchReader indexed
              ? indexed.readStoredTable(cellIndexes[member], sources, localIndexes.get(member))
              : null;
      if (stored != null) {
        tables[member] = stored;
      } else {
        sweptMembersByGroup
            .computeIfAbsent(findGroup(cellIndexes[member]), _ -> new IntArrayList())
            .add(member);
      }
    }
    DistanceLayout arithmetic = layout.weightFormat().toDistanceLayout();
    for (IntList members : sweptMembersByGroup.values()) {
      sweptColumnCount.add((long) members.size() * sources.length);
      long[][][] words =
          reader.readTables(
              members.intStream().map(member -> cellIndexes[member]).toArray(),
              members.intStream().mapToObj(localIndexes::get).toList(),
              sources);
      for (int index = 0; index < words.length; index++) {
        long[][] columns = words[index];
        int vertexCount = localIndexes.get(members.getInt(index)).length;
        Arrays.setAll(
            tables[members.getInt(index)],
            lane -> arithmetic.roundDistances(columns[lane], vertexCount));
      }
    }
    return tables;
  }

  /** See {@link IndexedBatchReader#findNearest}; null too without the index. */
  NearestSweep.@Nullable Nearest findNearest(int cellIndex, int[] sources, long maxDistance) {
    return reader instanceof IndexedBatchReader indexed
        ? indexed.findNearest(cellIndex, sources, maxDistance)
        : null;
  }
}
