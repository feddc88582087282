package io.deltaspan.server.audit;

import io.deltaspan.api.AuditEvent;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * Holds items of audit events, and chooses which to drop at a limit: the oldest of the largest
 * category of the largest sender. A flood of requests therefore displaces only events like its own.
 * Not thread-safe.
 */
final class FairQueue<T> {
  /** {@code sender} is a user, or stands for the root token or for all invalid tokens. */
  record Category(String sender, String action, String outcome) {
    static Category classifyEvent(AuditEvent event) {
      // No user's name has a space.
      String sender =
          Boolean.TRUE.equals(event.rootToken())
              ? "root token"
              : event.user() == null ? "no user" : event.user();
      return new Category(sender, event.action(), event.outcome());
    }
  }

  private record Item<T>(T value, int weight) {}

  private static final class Group<V> {
    final V members;
    long weight;

    Group(V members) {
      this.members = members;
    }
  }

  private final Map<String, Group<Map<Category, Group<Queue<Item<T>>>>>> senders =
      new LinkedHashMap<>();
  private long weight;

  /** Items of one category are dropped in the order of these calls. */
  void addItem(Category category, T value, int itemWeight) {
    var sender = senders.computeIfAbsent(category.sender(), _ -> new Group<>(new HashMap<>()));
    var items = sender.members.computeIfAbsent(category, _ -> new Group<>(new ArrayDeque<>()));
    items.members.add(new Item<>(value, itemWeight));
    items.weight += itemWeight;
    sender.weight += itemWeight;
    weight += itemWeight;
  }

  /** Drops items until at most {@code maxWeight} remains, and passes each to {@code listener}. */
  void dropExcess(long maxWeight, BiConsumer<Category, T> listener) {
    while (weight > maxWeight) {
      var sender = findLargest(senders).getValue();
      var category = findLargest(sender.members);
      Item<T> item = category.getValue().members.remove();
      category.getValue().weight -= item.weight();
      sender.weight -= item.weight();
      weight -= item.weight();
      listener.accept(category.getKey(), item.value());
    }
  }

  private static <K, V> Map.Entry<K, Group<V>> findLargest(Map<K, Group<V>> groups) {
    return Collections.max(
        groups.entrySet(), Comparator.comparingLong(entry -> entry.getValue().weight));
  }

  boolean isEmpty() {
    return weight == 0;
  }

  /** Removes and returns all items. */
  List<T> drainItems() {
    List<T> values =
        senders.values().stream()
            .flatMap(sender -> sender.members.values().stream())
            .flatMap(items -> items.members.stream())
            .map(Item::value)
            .toList();
    senders.clear();
    weight = 0;
    return values;
  }
}
