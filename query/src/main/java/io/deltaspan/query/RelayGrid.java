package io.deltaspan.query;

import io.deltaspan.control.model.NodeRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Arranges the nodes by id in a square grid, and gives each column the relay through which one
 * reading node calls it. A relay is in the reader's row if it can be. The replica nodes of a part
 * are in one column too, so the nodes of a column are mostly connected already.
 */
final class RelayGrid {
  private final Map<String, String> relaysByAddress = new HashMap<>();

  RelayGrid(Collection<NodeRecord> nodes, String readerAddress, Predicate<String> isAvoided) {
    List<NodeRecord> sorted =
        nodes.stream()
            .filter(record -> record.state() != NodeRecord.State.DRAINED)
            .sorted(Comparator.comparingInt(record -> record.node().id()))
            .toList();
    List<String> addresses = sorted.stream().map(record -> record.node().address()).toList();
    int columnCount = (int) Math.ceil(Math.sqrt(sorted.size()));
    int readerIndex = Math.max(0, addresses.indexOf(readerAddress));
    for (int column = 0; column < columnCount; column++) {
      int rowCount = Math.ceilDiv(sorted.size() - column, columnCount);
      int firstIndex = column;
      List<NodeRecord> members =
          IntStream.range(0, rowCount)
              .map(offset -> (readerIndex / columnCount + offset) % rowCount)
              .mapToObj(row -> sorted.get(firstIndex + row * columnCount))
              .toList();
      String relay =
          column == readerIndex % columnCount
              ? readerAddress
              : members.stream()
                  .filter(record -> record.state() != NodeRecord.State.DOWN)
                  .sorted(NodeRecord.SLOW_LAST)
                  .map(record -> record.node().address())
                  .filter(isAvoided.negate())
                  .findFirst()
                  .orElse(readerAddress);
      members.forEach(record -> relaysByAddress.put(record.node().address(), relay));
    }
  }

  /** A node that is not in the grid is its own relay. */
  String findRelay(String address) {
    return relaysByAddress.getOrDefault(address, address);
  }
}
