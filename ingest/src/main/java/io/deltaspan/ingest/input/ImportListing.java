package io.deltaspan.ingest.input;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Collectives.Proposal;
import io.deltaspan.runtime.DeferredFailures;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Makes all workers agree on the names and sizes of a request's files. */
record ImportListing(Exchange exchange, LoadRequest request, InputReader.NodeContext context) {
  /** Collective. Throws if imports changed since an earlier call with the same context. */
  List<SourceFile> listFiles() {
    if (request.files().stream().allMatch(file -> file.chunks() != null)) {
      return listOwnFiles();
    }
    List<SourceFile> firstFiles =
        List.of(
            Collectives.computeOnce(
                    exchange,
                    () -> Optional.of(listOwnFiles().toArray(SourceFile[]::new)),
                    SourceFile[].class)
                .orElseThrow());
    List<SourceFile> files =
        ShardedImports.hasAbsentShards(firstFiles)
            ? ShardedImports.mergeListings(gatherListings())
            : firstFiles;
    DeferredFailures.runOnAll(
        exchange,
        () -> {
          requireSameListing(files);
          files.stream()
              .filter(file -> file.nodeIds() == null || file.nodeIds().contains(getNodeId()))
              .forEach(this::recordVersion);
        });
    return files;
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

  private List<ShardedImports.Listing> gatherListings() {
    List<Proposal<ShardedImports.Listing>> proposals = new ArrayList<>();
    DeferredFailures.runOnAll(
        exchange,
        () -> {
          if (isFirstWorkerOfNode()) {
            proposals.add(new Proposal<>(exchange.getRank(), createOwnListing()));
          }
        });
    return Collectives.gatherAll(exchange, proposals, ShardedImports.Listing.class);
  }

  private ShardedImports.Listing createOwnListing() {
    List<SourceFile> files = listOwnFiles();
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
