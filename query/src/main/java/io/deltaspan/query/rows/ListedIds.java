package io.deltaspan.query.rows;

import static io.deltaspan.query.rows.ExportSelection.requireValid;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.query.routes.KeyGroups;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Resolves the targets or the pairs of one export. Unknown ids are an error, or else a note. */
final class ListedIds {
  /** Distinct, and ordered by source index and address. */
  record Pairs(int[] sources, long[] addresses) {
    /** Returns whether a pair has another source or cell than the one before it. */
    boolean startsRun(int index) {
      return sources[index] != sources[index - 1]
          || VertexAddress.getCellIndex(addresses[index])
              != VertexAddress.getCellIndex(addresses[index - 1]);
    }
  }

  private final VertexResolver resolver;
  private final ResultCatalog.Result result;
  private final ExportRequest request;
  private final boolean skipsUnknownIds;
  private final List<String> notes = new ArrayList<>();

  /** The job that must have each source too. */
  private final ResultCatalog.@Nullable Result base;

  ListedIds(
      ResultCatalog results,
      VertexResolver resolver,
      ResultCatalog.Result result,
      ExportRequest request) {
    this.resolver = resolver;
    this.result = result;
    skipsUnknownIds = Boolean.TRUE.equals(request.skipUnknownIds());
    base =
        skipsUnknownIds && request.base() != null && !Boolean.TRUE.equals(request.nearest())
            ? results.openResult(request.base())
            : null;
    this.request = skipsUnknownIds ? dropUnknownSources(request) : request;
  }

  /** Keeps the sources if none is known, so that they are refused. */
  private ExportRequest dropUnknownSources(ExportRequest original) {
    List<String> sources = Objects.requireNonNullElse(original.sources(), List.of());
    List<String> known = sources.stream().filter(id -> findSourceIndex(id) >= 0).toList();
    if (known.isEmpty() || known.size() == sources.size()) {
      return original;
    }
    notes.add(
        "skipped %d listed source(s) that the job%s does not have"
            .formatted(sources.size() - known.size(), base == null ? "" : " or its base"));
    return original.withChanges(export -> export.sources = known);
  }

  /** Returns the index of a source among the job's, or -1 if it is unknown. */
  private int findSourceIndex(String id) {
    return base != null && base.requireDistances().findSourceIndex(id) < 0
        ? -1
        : result.requireDistances().findSourceIndex(id);
  }

  /** Returns the request without the sources that are skipped. */
  ExportRequest getRequest() {
    return request;
  }

  List<String> getNotes() {
    return notes;
  }

  /** Returns the distinct addresses of the request's targets, ascending. */
  long[] resolveTargets() {
    long[] addresses = resolveVertices("target", Objects.requireNonNull(request.targets()));
    Arrays.sort(addresses);
    return IntStream.range(0, addresses.length)
        .filter(
            index -> addresses[index] != (index == 0 ? VertexAddress.ABSENT : addresses[index - 1]))
        .mapToLong(index -> addresses[index])
        .toArray();
  }

  private long[] resolveVertices(String role, List<String> ids) {
    return resolver.resolveKnownAddresses(
        result.snapshot(), role, ids, skipsUnknownIds ? notes::add : null);
  }

  /** Returns those of {@code pairs} whose source is among the ascending {@code sourceIndexes}. */
  Pairs resolvePairs(ExportRequest.Pairs pairs, int[] sourceIndexes) {
    requireValid(
        pairs.sources() != null
            && pairs.vertices() != null
            && pairs.sources().size() == pairs.vertices().size(),
        "pairs needs the lists sources and vertices, of equal length");

    long[] sources = pairs.sources().stream().mapToLong(this::findSourceIndex).toArray();
    int[] unknown = IntStream.range(0, sources.length).filter(pair -> sources[pair] < 0).toArray();
    if (unknown.length > 0) {
      String id = pairs.sources().get(unknown[0]);
      ResultCatalog.Result lacking =
          base != null && result.requireDistances().findSourceIndex(id) >= 0 ? base : result;
      String cause = "source %s is not a source of job %s".formatted(id, lacking.job().jobId());
      requireValid(skipsUnknownIds, cause + "; pass --skip-unknown-ids to skip such pairs");
      notes.add("skipped %d pair(s) with an unknown source; %s".formatted(unknown.length, cause));
    }
    long[] addresses = resolveVertices("vertex", pairs.vertices());
    LongArrays.radixSort(sources, addresses);
    int[] selected =
        IntStream.range(0, sources.length)
            .filter(pair -> addresses[pair] != VertexAddress.ABSENT)
            .filter(pair -> Arrays.binarySearch(sourceIndexes, (int) sources[pair]) >= 0)
            .filter(
                pair ->
                    pair == 0
                        || sources[pair] != sources[pair - 1]
                        || addresses[pair] != addresses[pair - 1])
            .toArray();
    return new Pairs(
        Arrays.stream(selected).map(pair -> (int) sources[pair]).toArray(),
        KeyGroups.selectLongs(addresses, selected));
  }
}
