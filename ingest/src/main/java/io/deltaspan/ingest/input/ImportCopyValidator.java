package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.runtime.DeferredFailures;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.ContentDigest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Refuses an imported file whose copies differ between nodes, as while it is being distributed. A
 * file that has one version on all nodes is on shared storage, and is not read again.
 */
record ImportCopyValidator(Exchange exchange, InputReader.NodeContext context) {

  /** A collective call, after {@link ImportListing#listFiles} has recorded the versions. */
  void requireEqualCopies(List<SourceFile> files) {
    List<SourceFile> imports =
        files.stream().filter(file -> file.uploads() == null && file.nodeIds() == null).toList();
    if (imports.isEmpty()) {
      return;
    }
    long[] versions =
        imports.stream()
            .mapToLong(file -> context.importVersions().computeDigest(file.name()))
            .toArray();
    // The largest complement is that of the smallest version.
    long[] maxima =
        exchange.allReduce(
            LongStream.concat(Arrays.stream(versions), Arrays.stream(versions).map(each -> ~each))
                .toArray(),
            Exchange.Reducer.MAX);
    List<SourceFile> copies =
        IntStream.range(0, imports.size())
            .filter(index -> maxima[index] != ~maxima[versions.length + index])
            .mapToObj(imports::get)
            .toList();
    if (!copies.isEmpty()) {
      compareDigests(copies);
    }
  }

  /** The workers of each node share the blocks of its copies. */
  private void compareDigests(List<SourceFile> files) {
    int[] nodeIdOfRank = context.nodeIdOfRank();
    int nodeId = nodeIdOfRank[exchange.getRank()];
    int[] nodeIds = Arrays.stream(nodeIdOfRank).distinct().sorted().toArray();
    int[] localRanks =
        IntStream.range(0, nodeIdOfRank.length)
            .filter(rank -> nodeIdOfRank[rank] == nodeId)
            .toArray();
    long[] ownDigests = new long[files.size() * nodeIds.length];
    DeferredFailures.runOnAll(
        exchange,
        () -> {
          for (int index = 0; index < files.size(); index++) {
            var file = files.get(index).openContent(context);
            for (long block = 0; block < ContentDigest.countBlocks(file); block++) {
              if (localRanks[(int) ((index + block) % localRanks.length)] == exchange.getRank()) {
                exchange.checkAborted();
                ownDigests[index * nodeIds.length + Arrays.binarySearch(nodeIds, nodeId)] +=
                    ContentDigest.digestBlock(file, 0, block)[0];
              }
            }
          }
        });
    long[] digests = exchange.allReduce(ownDigests, Exchange.Reducer.SUM);
    for (int index = 0; index < digests.length; index++) {
      int nodeIndex = index % nodeIds.length;
      if (digests[index] != digests[index - nodeIndex]) {
        throw createError(
            "cannot import %s: its content differs between the nodes %d and %d"
                .formatted(
                    files.get(index / nodeIds.length).name(), nodeIds[0], nodeIds[nodeIndex]));
      }
    }
  }
}
