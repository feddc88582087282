package io.deltaspan.ingest.input;

import io.deltaspan.tables.FileContent;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the workers that can read a file, and those that have its bytes on their own node. */
final class FileReaders {
  private final int workerCount;
  private final Map<Integer, List<Integer>> ranksByNode;

  FileReaders(int[] nodeIdOfRank) {
    workerCount = nodeIdOfRank.length;
    ranksByNode =
        IntStream.range(0, workerCount)
            .boxed()
            .collect(Collectors.groupingBy(rank -> nodeIdOfRank[rank]));
  }

  /** Returns whether only its {@link #listLocalRanks} can read {@code file}. */
  static boolean isShard(FileContent file) {
    return file instanceof ImportedFile imported && imported.file().nodeIds() != null;
  }

  /** Returns the workers whose nodes store the byte at {@code offset}; none if all nodes do. */
  List<Integer> listLocalRanks(FileContent file, long offset) {
    List<Integer> nodeIds =
        switch (file) {
          case UploadedFile upload when upload.getSizeBytes() > 0 ->
              upload.getChunksByOffset().floorEntry(offset).getValue().nodeIds();
          case ImportedFile imported when imported.file().nodeIds() != null ->
              imported.file().nodeIds();
          default -> List.of();
        };
    return nodeIds.stream()
        .flatMap(nodeId -> ranksByNode.getOrDefault(nodeId, List.of()).stream())
        .toList();
  }

  /** Returns a worker for the byte at {@code offset}, and others for other {@code turn}s. */
  int selectRank(FileContent file, long offset, int turn) {
    List<Integer> ranks = listLocalRanks(file, offset);
    return ranks.isEmpty() ? turn % workerCount : ranks.get(turn % ranks.size());
  }
}
