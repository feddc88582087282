package io.deltaspan.ingest.derive;

import io.deltaspan.format.PartSink;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.DirectoryShard;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Reads the base's vertex directory, and writes the entries of new and moved vertices. A few
 * entries would touch every shard, so they go to the overlay, until that is as large as a shard.
 */
final class DirectoryEditor {

  private final Exchange exchange;
  private final BaseSnapshot base;
  private final SnapshotLayout layout;
  private final Long2LongOpenHashMap changedAddresses = new Long2LongOpenHashMap();

  DirectoryEditor(Exchange exchange, BaseSnapshot base) {
    this.exchange = exchange;
    this.base = base;

    layout = base.layout();
  }

  /** Collective: returns the base's address of each of {@code vertexIds}, or {@code ABSENT}. */
  Long2LongOpenHashMap findAddresses(LongStream vertexIds) {
    Long2LongOpenHashMap addresses = new Long2LongOpenHashMap();
    vertexIds.forEach(id -> addresses.put(id, exchange.getRank()));
    // The value of a request is its sender's rank.
    SortedMap<Integer, List<long[]>> requestsOfPart =
        sendEntries(addresses, layout::getDirectoryPart);
    exchange.exchangeRecords(
        outbox ->
            requestsOfPart.forEach(
                (part, requests) -> {
                  LongUnaryOperator lookup =
                      DirectoryShard.openLookup(base.parts(), part, layout.directoryOverlayPart());
                  requests.forEach(
                      request ->
                          outbox
                              .beginRecord((int) request[1])
                              .putLong(request[0])
                              .putLong(lookup.applyAsLong(request[0])));
                }),
        (_, records) -> {
          while (records.hasRemaining()) {
            addresses.put(records.getLong(), records.getLong());
          }
        });
    return addresses;
  }

  /**
   * Records the owned vertices of {@code cell} that have another local index than in {@code old}.
   */
  void addCell(CellTopology old, CellTopology cell) {
    for (int index = 0; index < cell.layout().ownedCount(); index++) {
      if (index >= old.layout().ownedCount() || old.vertexIds()[index] != cell.vertexIds()[index]) {
        changedAddresses.put(
            cell.vertexIds()[index], VertexAddress.pack(cell.layout().cellIndex(), index));
      }
    }
  }

  /** Collective: writes the changed parts. */
  void writeParts(PartSink sink) {
    long changedCount = Reductions.sumValue(exchange, changedAddresses.size());
    if (changedCount == 0) {
      return;
    }
    int overlayPart = layout.directoryOverlayPart();
    Long2LongOpenHashMap overlay = DirectoryShard.decodeEntries(base.parts().readPart(overlayPart));
    boolean merges =
        overlay.size() + changedCount > layout.vertexCount() / layout.directoryShardCount();
    SortedMap<Integer, List<long[]>> entriesOfPart =
        sendEntries(changedAddresses, merges ? layout::getDirectoryPart : _ -> overlayPart);
    if (merges) {
      // The overlay's entries come first, so that newer ones replace them.
      overlay.forEach(
          (id, address) -> {
            if (isOwnPart(layout.getDirectoryPart(id))) {
              entriesOfPart
                  .computeIfAbsent(layout.getDirectoryPart(id), _ -> new ArrayList<>())
                  .addFirst(new long[] {id, address});
            }
          });
      overlay.clear();
    }
    if (isOwnPart(overlayPart)) {
      entriesOfPart.computeIfAbsent(overlayPart, _ -> List.of());
    }
    entriesOfPart.forEach(
        (part, entries) -> {
          Long2LongOpenHashMap addresses =
              part == overlayPart
                  ? overlay
                  : DirectoryShard.decodeEntries(base.parts().readPart(part));
          entries.forEach(entry -> addresses.put(entry[0], entry[1]));
          sink.writePart(part, DirectoryShard.fromEntries(addresses).encode());
        });
  }

  private boolean isOwnPart(int part) {
    return part % exchange.getWorkerCount() == exchange.getRank();
  }

  /** Collective: sends each key and value to the worker of its part. Returns those received. */
  private SortedMap<Integer, List<long[]>> sendEntries(
      Long2LongOpenHashMap entries, LongToIntFunction partOfKey) {
    SortedMap<Integer, List<long[]>> entriesOfPart = new TreeMap<>();
    exchange.exchangeRecords(
        outbox ->
            entries.forEach(
                (key, value) ->
                    outbox
                        .beginRecord(partOfKey.applyAsInt(key) % exchange.getWorkerCount())
                        .putLong(key)
                        .putLong(value)),
        (_, records) -> {
          while (records.hasRemaining()) {
            long[] entry = {records.getLong(), records.getLong()};
            entriesOfPart
                .computeIfAbsent(partOfKey.applyAsInt(entry[0]), _ -> new ArrayList<>())
                .add(entry);
          }
        });
    return entriesOfPart;
  }
}
