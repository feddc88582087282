package io.deltaspan.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;

/**
 * The numbered pairs of some pieces of an export, which clients only copy from its plan. They are
 * ordered by source and then by vertex; with nearest sources, each vertex is one pair.
 *
 * @param sourceIndexes among the job's sources; absent for all that the export selects
 * @param addresses the vertices, which may be in any cells; absent for all of the piece's cell
 * @param zipped whether each source goes with the vertex at its index, instead of with all
 * @param piecePairCount the pairs of each piece, unless there are {@code cuts}
 * @param cuts the first pair of each piece, then the number of pairs
 */
public record PairBlock(
    @JsonSetter(contentNulls = Nulls.FAIL) int @Nullable [] sourceIndexes,
    @JsonSetter(contentNulls = Nulls.FAIL) long @Nullable [] addresses,
    boolean zipped,
    int piecePairCount,
    @JsonSetter(contentNulls = Nulls.FAIL) long @Nullable [] cuts) {
  public PairBlock withCuts(long[] newCuts) {
    return new PairBlock(sourceIndexes, addresses, zipped, piecePairCount, newCuts);
  }
}
