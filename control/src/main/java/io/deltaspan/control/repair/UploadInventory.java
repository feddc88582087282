package io.deltaspan.control.repair;

import io.deltaspan.control.membership.Member;
import io.deltaspan.control.protocol.UploadProtocol;
import io.deltaspan.control.protocol.UploadProtocol.Chunk;
import io.deltaspan.control.term.LeaderContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which node holds which uploaded chunk, by the nodes' latest listings. Thread-safe. */
final class UploadInventory {
  /** A listing of one process, with the time of its request. */
  private record Entry(
      String incarnation,
      long requestNanos,
      Set<Chunk> chunks,
      Set<String> expiredIds,
      Set<String> unreadableIds) {}

  private final LeaderContext context;
  private final Runnable changeListener;
  private final Map<Integer, Entry> entries = new HashMap<>();
  private final Set<Integer> listingIds = ConcurrentHashMap.newKeySet();

  UploadInventory(LeaderContext context, Runnable changeListener) {
    this.context = context;
    this.changeListener = changeListener;
  }

  /** Asks the live nodes that have no listing since {@code sinceNanos}. Does not block. */
  synchronized void requestListings(Map<Integer, Member> members, long sinceNanos) {
    entries.keySet().retainAll(members.keySet());
    for (Member member : members.values()) {
      if (member.live() && !hasListed(member, sinceNanos)) {
        Runnable listing = () -> listChunks(member);
        Runnable cleanup =
            () -> {
              listingIds.remove(member.getId());
              changeListener.run();
            };
        if (listingIds.add(member.getId())) {
          context.tasks().startVirtualTask(listing, cleanup);
        }
      }
    }
  }

  private void listChunks(Member member) {
    long requestNanos = context.getNanos();
    // A node that cannot list its chunks cannot be relied on to serve them.
    UploadProtocol.Listing listing =
        context
            .endpoint()
            .callProcess(
                member.getAddress(),
                member.getIncarnation(),
                UploadProtocol.LIST,
                true,
                context.timings().probeTimeout())
            .exceptionally(_ -> UploadProtocol.Listing.EMPTY)
            .join();
    recordListing(member, requestNanos, listing);
  }

  private synchronized void recordListing(
      Member member, long requestNanos, UploadProtocol.Listing listing) {
    entries.put(
        member.getId(),
        new Entry(
            member.getIncarnation(),
            requestNanos,
            new HashSet<>(listing.chunks()),
            new HashSet<>(listing.expiredIds()),
            new HashSet<>(listing.unreadableIds())));
  }

  synchronized void recordCopy(Member member, Chunk chunk) {
    Entry entry = findEntry(member);
    if (entry != null) {
      entry.chunks().add(chunk);
      entry.unreadableIds().remove(chunk.chunkId());
    }
  }

  synchronized boolean hasListed(Member member, long sinceNanos) {
    Entry entry = findEntry(member);
    return entry != null && entry.requestNanos() - sinceNanos >= 0;
  }

  synchronized boolean holdsChunk(Member member, Chunk chunk) {
    Entry entry = findEntry(member);
    return entry != null && entry.chunks().contains(chunk);
  }

  /** Only such a copy counts. An unreadable one remains a source, since the error may pass. */
  synchronized boolean holdsReadableCopy(Member member, Chunk chunk) {
    Entry entry = findEntry(member);
    return entry != null
        && entry.chunks().contains(chunk)
        && !entry.unreadableIds().contains(chunk.chunkId());
  }

  /** Returns the live holders of each chunk, among the nodes that have listed since then. */
  synchronized Map<Chunk, List<Member>> mapHolders(Collection<Member> members, long sinceNanos) {
    Map<Chunk, List<Member>> holders = new HashMap<>();
    for (Member member : members) {
      Entry entry = findEntry(member);
      if (entry != null && hasListed(member, sinceNanos)) {
        entry
            .chunks()
            .forEach(chunk -> holders.computeIfAbsent(chunk, _ -> new ArrayList<>()).add(member));
      }
    }
    return holders;
  }

  /** Returns the ids that were listed as expired since the previous call. */
  synchronized List<String> takeExpiredIds() {
    List<String> ids = new ArrayList<>();
    for (Entry entry : entries.values()) {
      ids.addAll(entry.expiredIds());
      entry.expiredIds().clear();
    }
    return ids;
  }

  /** Removes from the node's listing, and returns, the ids that {@code selector} accepts. */
  synchronized List<String> takeChunkIds(Member member, Predicate<String> selector) {
    Entry entry = findEntry(member);
    if (entry == null) {
      return List.of();
    }
    List<String> ids = entry.chunks().stream().map(Chunk::chunkId).filter(selector).toList();
    entry.chunks().removeIf(chunk -> selector.test(chunk.chunkId()));
    return ids;
  }

  private @Nullable Entry findEntry(Member member) {
    Entry entry = entries.get(member.getId());
    return member.live() && entry != null && entry.incarnation().equals(member.getIncarnation())
        ? entry
        : null;
  }
}
