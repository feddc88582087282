package io.deltaspan.ingest.input;

import io.deltaspan.common.Hashing;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.values.IdSpellings;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds a text id of an added edge that is another spelling of an id of the base snapshot. Both
 * kinds of ids meet at the owner of their normal form; a filter keeps most of the base's from being
 * sent.
 */
record BaseSpellings(Exchange exchange, BaseSnapshot base, TextIds textIds) {
  private static final int FILTER_WORD_COUNT = 1 << 16;

  record Conflict(String addedId, String baseId) {}

  /**
   * Collective: returns one conflict among all workers' {@code addedIds}.
   *
   * @param normalized whether the ids were normalized, so that an equal id in the base proves
   *     nothing
   */
  Optional<Conflict> findConflict(Collection<String> addedIds, boolean normalized) {
    long[] ownFilter = new long[FILTER_WORD_COUNT];
    addedIds.stream()
        .mapToInt(this::findFilterBit)
        .forEach(bit -> ownFilter[bit / Long.SIZE] |= 1L << bit);
    BitSet filter =
        BitSet.valueOf(
            exchange.allReduce(
                ownFilter, Exchange.Reducer.forEachElement((left, right) -> left | right)));
    Map<String, Set<String>> added = new TreeMap<>();
    sendIds(
        addedIds.stream(),
        id -> added.computeIfAbsent(normalizeId(id), _ -> new TreeSet<>()).add(id));
    Map<String, Set<String>> stored = new HashMap<>();
    sendIds(
        Arrays.stream(base.listCells(exchange.getRank()))
            .boxed()
            .flatMap(this::streamIds)
            .filter(id -> filter.get(findFilterBit(id))),
        id -> {
          if (added.containsKey(normalizeId(id))) {
            stored.computeIfAbsent(normalizeId(id), _ -> new TreeSet<>()).add(id);
          }
        });
    List<Collectives.Proposal<Conflict>> conflicts = new ArrayList<>();
    added.forEach(
        (normal, spellings) -> {
          Set<String> known = stored.getOrDefault(normal, Set.of());
          for (String id : spellings) {
            known.stream()
                .filter(other -> !other.equals(id) && (normalized || !known.contains(id)))
                .findFirst()
                .ifPresent(
                    other ->
                        conflicts.add(
                            new Collectives.Proposal<>(
                                textIds.computeKey(id), new Conflict(id, other))));
          }
        });
    return Collectives.selectFirst(exchange, conflicts, Conflict.class)
        .map(Collectives.Proposal::value);
  }

  private Stream<String> streamIds(int cell) {
    exchange.checkAborted();
    VertexNames names = VertexNames.decode(base.parts().readPart(textIds.firstPart() + cell));
    return IntStream.range(0, base.layout().cellVertexCounts()[cell]).mapToObj(names::getName);
  }

  private void sendIds(Stream<String> ids, Consumer<String> receiver) {
    exchange.exchangeRecords(
        outbox ->
            ids.forEach(
                id ->
                    outbox
                        .beginRecord(findFilterBit(id) % exchange.getWorkerCount())
                        .putString(id)),
        (_, records) -> {
          while (records.hasRemaining()) {
            receiver.accept(records.getString());
          }
        });
  }

  private int findFilterBit(String id) {
    return Hashing.selectBucket(normalizeId(id).hashCode(), FILTER_WORD_COUNT * Long.SIZE);
  }

  private static String normalizeId(String id) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return IdSpellings.mayBeRespelled(bytes, 0, bytes.length) ? IdSpellings.normalizeId(id) : id;
  }
}
