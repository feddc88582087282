package io.deltaspan.ingest.derive;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.List;

/** Keeps the smallest edge id of each kind of invalid row, until a collective call reports one. */
final class RowViolations {
  /** In the order of their precedence. */
  enum Kind {
    REPEATED_ID,
    UNKNOWN_ID,
    EXISTING_ID,

    /** An empty reverse_weight column makes a difference, although the base has no such column. */
    UNCONFIRMED_CLOSURE,
    MISSING_WEIGHT,

    /** One weight would replace two different ones, which a release up to 0.3.0 has set. */
    UNRECORDED_REVERSE_WEIGHT
  }

  private static final long NONE = -1;

  private final Exchange exchange;

  /** By kind, {@code Long.MAX_VALUE} less the id, so that the smallest id has the largest code. */
  private final long[] codes = new long[Kind.values().length];

  RowViolations(Exchange exchange) {
    this.exchange = exchange;
    Arrays.fill(codes, NONE);
  }

  @SuppressWarnings("EnumOrdinal")
  void addViolation(Kind kind, long edgeId) {
    codes[kind.ordinal()] = Math.max(codes[kind.ordinal()], Long.MAX_VALUE - edgeId);
  }

  boolean hasOwnViolation() {
    return Arrays.stream(codes).anyMatch(code -> code != NONE);
  }

  /** Collective: throws for the first violation of any worker, and names its file and line. */
  void refuseFirstViolation(List<ChangeTable> tables) {
    long[] firstCodes = exchange.allReduce(codes, Exchange.Reducer.MAX);
    for (int index = 0; index < firstCodes.length; index++) {
      if (firstCodes[index] != NONE) {
        long edgeId = Long.MAX_VALUE - firstCodes[index];
        List<String> lines =
            tables.stream().flatMap(table -> table.locateRows(edgeId).stream()).toList();
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT,
            describeViolation(
                lines.size() > 1 ? Kind.REPEATED_ID : Kind.values()[index], edgeId, lines));
      }
    }
  }

  private static String describeViolation(Kind kind, long edgeId, List<String> lines) {
    String line = lines.getFirst();
    return switch (kind) {
      case REPEATED_ID ->
          "%s: duplicate edge_id %d, first used at %s; a derivation can change an edge only once"
              .formatted(lines.get(1), edgeId, line);
      case UNKNOWN_ID -> "%s: edge_id %d is not in the base snapshot".formatted(line, edgeId);
      case EXISTING_ID ->
          "%s: edge_id %d is already in the base snapshot; to number the added edges automatically, pass --columns edge_id=-"
              .formatted(line, edgeId);
      case UNCONFIRMED_CLOSURE ->
          "%s: the base snapshot has no reverse weights, and an empty value would close an arc of edge_id %d; confirm that with --columns reverse_weight=reverse_weight, or ignore the column with reverse_weight=-"
              .formatted(line, edgeId);
      case UNRECORDED_REVERSE_WEIGHT ->
          "%s: the directions of edge_id %d have different weights, and the base snapshot does not record whether a weight applies to one or to both; add a column of reverse weights, and pass --columns reverse_weight=NAME"
              .formatted(line, edgeId);
      case MISSING_WEIGHT ->
          "%s: weight is empty; pass --skip-missing-weights to keep the old weight of edge_id %d, or remove the edge with --remove-edges"
              .formatted(line, edgeId);
    };
  }
}
