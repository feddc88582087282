package io.deltaspan.query.lookup;

import io.deltaspan.engine.path.PathArc;
import io.deltaspan.format.snapshot.EdgeAttribute;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.ScatterGather.Request;
import io.deltaspan.query.lookup.ColumnService.AttributeLookup;
import io.deltaspan.query.lookup.ColumnService.Source;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.routes.KeyGroups;
import io.deltaspan.query.rows.RunningSum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sums attributes along the arcs of a path, with lookups in the cells that store them. */
final class PathSums {
  /** The arcs of one round trip. */
  static final int BATCH_ARC_COUNT = 8192;

  private final ScatterGather replicaNodes;
  private final ColumnService columns;
  private final ResultCatalog.Result result;
  private final Source source;
  private final List<EdgeAttribute> attributes;
  private final List<RunningSum> sums;
  private final long[] roundedSums;

  PathSums(
      ScatterGather replicaNodes,
      ColumnService columns,
      ResultCatalog.Result result,
      Source source,
      List<EdgeAttribute> attributes) {
    this.replicaNodes = replicaNodes;
    this.columns = columns;
    this.result = result;
    this.source = source;
    this.attributes = attributes;
    sums = attributes.stream().map(attribute -> new RunningSum(attribute.format(), false)).toList();
    roundedSums = new long[attributes.size()];
  }

  /** Adds the values of {@code arcs} in order, and runs {@code listener} after each arc. */
  void addArcs(List<PathArc> arcs, Runnable listener) {
    for (int start = 0; start < arcs.size(); start += BATCH_ARC_COUNT) {
      for (long[] values :
          readValues(arcs.subList(start, Math.min(arcs.size(), start + BATCH_ARC_COUNT)))) {
        Arrays.setAll(roundedSums, sum -> sums.get(sum).addValue(values[sum]));
        listener.run();
      }
    }
  }

  /** Returns the values by arc and attribute. */
  private long[][] readValues(List<PathArc> arcs) {
    KeyGroups byCell = KeyGroups.groupByKey(arcs.stream().mapToInt(PathArc::getRowCell).toArray());
    int[] rows = arcs.stream().mapToInt(PathArc::getRowIndex).toArray();
    List<Request<AttributeLookup>> requests = new ArrayList<>();
    for (int cell : byCell.listKeys()) {
      int[] cellRows = KeyGroups.selectInts(rows, byCell.listIndexes(cell));
      requests.add(
          new Request<>(
              result.getBlobId(cell), new AttributeLookup(source, cell, cellRows, attributes)));
    }
    long[][] values = new long[arcs.size()][];
    int position = 0;
    for (long[][] response :
        replicaNodes.gatherResponses(
            ScatterGather.Workload.LOOKUP, columns.attributeReading, requests)) {
      for (long[] rowValues : response) {
        values[byCell.order()[position++]] = rowValues;
      }
    }
    return values;
  }

  /** Returns the sums so far, by name. */
  Map<String, String> formatSums() {
    Map<String, String> sumsByName = new LinkedHashMap<>();
    for (int sum = 0; sum < roundedSums.length; sum++) {
      EdgeAttribute attribute = attributes.get(sum);
      sumsByName.put(attribute.name(), attribute.format().format(roundedSums[sum]));
    }
    return sumsByName;
  }
}
