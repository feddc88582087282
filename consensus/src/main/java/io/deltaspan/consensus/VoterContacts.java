package io.deltaspan.consensus;

import io.deltaspan.consensus.ReplicatedLog.Contact;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** The nodes that have recently called this one, through which a survey finds them. Thread-safe. */
final class VoterContacts {
  private record Call(Contact contact, long timeNanos) {}

  private static final int MAX_LISTED_COUNT = 16;
  private static final Duration SEARCH_EXPIRY = Duration.ofSeconds(10);

  /** The time of each caller's latest survey or Raft message, oldest first. */
  private final LinkedHashMap<String, Long> voterCallNanos = new LinkedHashMap<>();

  /** The latest call of each process that searches for the leader, by incarnation, oldest first. */
  private final LinkedHashMap<String, Call> searches = new LinkedHashMap<>();

  synchronized void recordVoter(String address) {
    voterCallNanos.putLast(address, System.nanoTime());
    if (voterCallNanos.size() > MAX_LISTED_COUNT) {
      voterCallNanos.pollFirstEntry();
    }
  }

  /** Returns how many nodes search for the leader through this one. */
  synchronized int recordSearch(Contact contact) {
    long nowNanos = System.nanoTime();
    searches.putLast(contact.incarnation(), new Call(contact, nowNanos));
    while (searches.size() > MAX_LISTED_COUNT
        && nowNanos - searches.firstEntry().getValue().timeNanos() > SEARCH_EXPIRY.toNanos()) {
      searches.pollFirstEntry();
    }
    return searches.size();
  }

  synchronized boolean hasSearchedSince(String incarnation, long timeNanos) {
    Call call = searches.get(incarnation);
    return call != null && call.timeNanos() - timeNanos > 0;
  }

  synchronized List<String> listVoters() {
    return List.copyOf(voterCallNanos.keySet());
  }

  synchronized boolean hasVoterCalledSince(String address, long timeNanos) {
    return voterCallNanos.getOrDefault(address, timeNanos) - timeNanos > 0;
  }

  /** Returns the latest searching nodes, and those that know the latest term and commit. */
  synchronized List<Contact> listSearchingNodes() {
    List<Contact> contacts = searches.reversed().values().stream().map(Call::contact).toList();
    Stream<Contact> mostAdvanced =
        Stream.of(
                Comparator.comparingLong(Contact::leaderTerm),
                Comparator.comparing(Contact::committed))
            .flatMap(order -> contacts.stream().max(order).stream());
    return Stream.concat(contacts.stream().limit(MAX_LISTED_COUNT), mostAdvanced)
        .distinct()
        .toList();
  }
}
