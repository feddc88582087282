package io.deltaspan.engine.mst;

import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The minimum spanning forest of the terminals. A <em>link</em> is an edge between the regions of
 * two terminals, with the length of the path from one to the other through it. Links compare by
 * (length, edge id). Only those of a forest are kept, so the workers' sets can be merged.
 */
final class TerminalLinks {
  /**
   * The links that are collected, beyond a few per terminal, before those on cycles are dropped.
   */
  private static final int MIN_BUFFER_LENGTH = 1 << 14;

  /**
   * @param order the words of the length, and then the edge id
   * @param edge the index in the {@code EdgesByWeight} of {@code cell}, which has the primary row
   */
  record Link(long[] order, int firstTerminal, int secondTerminal, int cell, int edge) {}

  private final int terminalCount;
  private final int orderLength;
  private final Long2ObjectMap<Link> linkOfPair = new Long2ObjectOpenHashMap<>();

  TerminalLinks(int terminalCount, int orderLength) {
    this.terminalCount = terminalCount;
    this.orderLength = orderLength;
  }

  /** Keeps a copy of {@code order} if the link is the lightest of its terminals so far. */
  void offerLink(long[] order, int firstTerminal, int secondTerminal, int cell, int edge) {
    long pair = packPair(firstTerminal, secondTerminal);
    Link known = linkOfPair.get(pair);
    if (known == null || Arrays.compare(order, known.order) < 0) {
      linkOfPair.put(pair, new Link(order.clone(), firstTerminal, secondTerminal, cell, edge));
      if (linkOfPair.size() > MIN_BUFFER_LENGTH + 2 * terminalCount) {
        List<Link> forest = selectForest(linkOfPair.values().stream());
        linkOfPair.clear();
        forest.forEach(
            link -> linkOfPair.put(packPair(link.firstTerminal, link.secondTerminal), link));
      }
    }
  }

  private static long packPair(int first, int second) {
    return (long) Math.min(first, second) << Integer.SIZE | Math.max(first, second);
  }

  /** Collective: returns the forest of all workers' links. */
  List<Link> mergeForests(Exchange exchange) {
    long[] merged =
        exchange.allReduce(
            encodeLinks(selectForest(linkOfPair.values().stream())),
            (left, right) ->
                encodeLinks(selectForest(Stream.concat(decodeLinks(left), decodeLinks(right)))));
    return decodeLinks(merged).toList();
  }

  private List<Link> selectForest(Stream<Link> links) {
    DisjointSets sets = new DisjointSets(terminalCount);
    List<Link> forest = new ArrayList<>();
    for (Link link : links.sorted(Comparator.comparing(Link::order, Arrays::compare)).toList()) {
      if (sets.mergeSets(link.firstTerminal, link.secondTerminal)) {
        forest.add(link);
      }
    }
    return forest;
  }

  private static long[] encodeLinks(List<Link> links) {
    LongArrayList words = new LongArrayList();
    for (Link link : links) {
      words.addElements(words.size(), link.order);
      words.add(packPair(link.firstTerminal, link.secondTerminal));
      words.add(ForestMarks.packOrigin(link.cell, link.edge));
    }
    return words.toLongArray();
  }

  private Stream<Link> decodeLinks(long[] words) {
    return IntStream.iterate(orderLength, end -> end < words.length, end -> end + orderLength + 2)
        .mapToObj(
            end ->
                new Link(
                    Arrays.copyOfRange(words, end - orderLength, end),
                    (int) (words[end] >>> Integer.SIZE),
                    (int) words[end],
                    (int) (words[end + 1] >>> Integer.SIZE),
                    (int) words[end + 1]));
  }
}
