package io.deltaspan.engine.strategy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;

/**
 * How a snapshot is searched from some sources, why, and how long that is expected to take.
 *
 * @param expectedSeconds on the idle cluster, without any wait for the index
 */
public record SearchPlan(
    SearchMethod method, Reason reason, int sourceCount, float expectedSeconds) {
  /** Why a method is used. The order is a stored format. */
  public enum Reason {
    SMALL_CORE("the index has contracted the graph, so the sweeps take most of the time"),
    LARGE_CORE(
        "long edges, hubs or uniform regions leave the index a large core, whose search takes most of the time"),
    INDEX_BUILDING(
        "the index is being built; the time is that of a road network, without the wait"),
    NO_INDEX_YET("the snapshot has no index yet, or its build has failed"),
    INDEX_DECLINED("the job was submitted with no_index"),
    ROUNDED_SUMS(
        "the weight type float64 rounds every addition, so shortcuts would change distances"),
    NO_LOCALITY("most edges join different cells or lead to hubs, so an index would not be faster"),
    POOR_CONTRACTION("the graph hardly contracts, so an index would not be faster"),
    LOW_MEMORY("the search of the index's core does not fit a worker's memory");

    private final String text;

    Reason(String text) {
      this.text = text;
    }

    public String getText() {
      return text;
    }
  }

  /** Returns whether the search runs without an index that would have helped. */
  public boolean lacksIndex() {
    return reason == Reason.NO_INDEX_YET;
  }

  @SuppressWarnings("EnumOrdinal")
  public ByteWriter write(ByteWriter output) {
    output.putByte(method.ordinal()).putByte(reason.ordinal()).putVarLong(sourceCount);
    return output.putInt(Float.floatToIntBits(expectedSeconds));
  }

  @SuppressWarnings("EnumOrdinal")
  public static SearchPlan read(ByteReader input) {
    return new SearchPlan(
        SearchMethod.values()[input.getByte()],
        Reason.values()[input.getByte()],
        input.getVarInt(),
        Float.intBitsToFloat(input.getInt()));
  }
}
