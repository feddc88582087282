package io.deltaspan.ingest.input;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.runtime.Collectives.Proposal;
import io.deltaspan.runtime.DeferredFailures;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Makes all workers agree on the names and sizes of a request's files. */
record ImportListing(Exchange exchange, LoadRequest request, InputReader.NodeContext context) {
  /** Collective. Throws if imports changed since an earlier call with the same context. */
  List<SourceFile> listFiles() {
    if (!hasImports()) {
      return listOwnFiles();
    }
    // Any other listing matters only if the first lacks shards, and then most of them do.
    List<ShardedImports.Listing> listings =
        gatherListings(own -> exchange.getRank() == 0 || ShardedImports.hasAbsentShards(own));
    List<SourceFile> firstFiles = listings.getFirst().files();
    boolean hasAllNodes =
        listings.size() == Arrays.stream(context.nodeIdOfRank()).distinct().count();
    List<SourceFile> files =
        ShardedImports.hasAbsentShards(firstFiles)
            ? ShardedImports.mergeListings(hasAllNodes ? listings : gatherListings(_ -> true))
            : firstFiles;
    requireSameFiles(files);
    return files;
  }

  /**
   * Collective: throws if a node has other imports than {@code files}, or other versions than in an
   * earlier call with the same context.
   */
  void requireSameFiles(List<SourceFile> files) {
    if (hasImports()) {
      DeferredFailures.runOnAll(
          exchange,
          () -> {
            requireSameListing(files);
            files.stream()
                .filter(file -> file.nodeIds() == null || file.nodeIds().contains(getNodeId()))
                .forEach(this::recordVersion);
          });
    }
  }

  private boolean hasImports() {
    return request.files().stream().anyMatch(file -> file.chunks() == null);
  }

  private List<SourceFile> listOwnFiles() {
    return SourceFile.listFiles(request, context.importDirectories(), context.importVersions());
  }

  private int getNodeId() {
    return context.nodeIdOfRank()[exchange.getRank()];
  }

  private boolean isFirstWorkerOfNode() {
    return Arrays.stream(context.nodeIdOfRank(), 0, exchange.getRank())
        .noneMatch(id -> id == getNodeId());
  }

  private void recordVersion(SourceFile file) {
    if (file.openContent(context) instanceof ImportedFile imported) {
      imported.requireSameVersion();
    }
  }

  /**
   * Collective: returns the listing of each node for whose files {@code isNeeded} holds, by rank.
   */
  private List<ShardedImports.Listing> gatherListings(Predicate<List<SourceFile>> isNeeded) {
    List<Proposal<ShardedImports.Listing>> proposals = new ArrayList<>();
    DeferredFailures failures = new DeferredFailures(exchange);
    if (isFirstWorkerOfNode()) {
      failures.runAction(
          exchange.getRank(),
          () -> {
            List<SourceFile> files = listOwnFiles();
            if (isNeeded.test(files)) {
              proposals.add(new Proposal<>(exchange.getRank(), createOwnListing(files)));
            }
          });
    }
    return failures.gatherAll(proposals, ShardedImports.Listing.class);
  }

  private ShardedImports.Listing createOwnListing(List<SourceFile> files) {
    files.forEach(this::recordVersion);
    long[] versions =
        files.stream()
            .mapToLong(
                file ->
                    file.uploads() != null
                        ? 0
                        : context.importVersions().computeDigest(file.name()))
            .toArray();
    return new ShardedImports.Listing(getNodeId(), files, versions);
  }

  /** The first worker of each node lists its own directories, which may have other parts. */
  private void requireSameListing(List<SourceFile> files) {
    if (isFirstWorkerOfNode()) {
      Set<String> names = files.stream().map(SourceFile::name).collect(Collectors.toSet());
      for (SourceFile file : listOwnFiles()) {
        if (!names.contains(file.name())) {
          throw ShardedImports.createUnequalError(file.name(), getNodeId());
        }
      }
    }
  }
}
