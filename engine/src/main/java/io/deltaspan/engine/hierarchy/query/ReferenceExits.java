package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.query.LevelDataflow.ValueKey;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.result.DistanceCodec;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskExecutor;
import java.util.concurrent.CompletableFuture;

/**
 * The exits that a source in a shared cell has in the reference's index, as values of the {@link
 * LevelDataflow}. Each has the owners of the current exit, which have probably cached the group's
 * earlier program.
 */
record ReferenceExits(
    StageNode node, DistanceLayout layout, LevelDataflow dataflow, ReferenceRows reference) {
  /** The level of a key, whose group is the level of the exit. */
  static final int LEVEL = -7;

  CompletableFuture<long[]> fetchExit(int level, int source) {
    ValueKey key =
        reference.isShared(level, dataflow.findGroup(level, source))
            ? createCurrentKey(level, source)
            : new ValueKey(LEVEL, level, source, 0);
    return dataflow
        .getFetcher()
        .fetchValue(key.pack())
        .thenApply(
            exit -> DistanceCodec.readDistances(new ByteReader(exit), layout.getWordCount()));
  }

  private ValueKey createCurrentKey(int level, int source) {
    return new ValueKey(level, dataflow.findGroup(level, source), source, ValueKey.EXIT);
  }

  int[] listOwnerIds(ValueKey key) {
    return dataflow.listOwnerIds(createCurrentKey(key.group(), key.source()).pack());
  }

  CompletableFuture<byte[]> computeValue(ValueKey key) {
    int level = key.group();
    int group = dataflow.findGroup(level, key.source());
    int member =
        dataflow.findGroup(level - 1, key.source())
            - dataflow.getGroups(level).firstMembers()[group];
    CompletableFuture<GroupIndex> index = reference.loadGroup(level, group);
    CompletableFuture<long[]> exit = fetchExit(level - 1, key.source());
    return CompletableFuture.allOf(index, exit)
        .thenCompose(
            _ ->
                node.submitWork(
                    TaskExecutor.IMMEDIATE,
                    0,
                    () ->
                        UpwardSearch.runSearch(layout, index.join(), member, exit.join())
                            .writeExit(layout, new ByteWriter())
                            .toByteArray()));
  }
}
