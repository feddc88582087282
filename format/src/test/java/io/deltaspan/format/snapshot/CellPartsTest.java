package io.deltaspan.format.snapshot;

import static io.deltaspan.format.EdgeBatch.NO_ARC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CellPartsTest {
  private static final long LARGEST = WeightFormat.OVERFLOW - 1;

  private static final CellTopology TOPOLOGY =
      new CellTopology(
          new CellLayout(3, 1, 2, 2, new int[0], new long[] {VertexAddress.pack(1, 7)}),
          new long[] {Long.MIN_VALUE, Long.MAX_VALUE, 5},
          new long[] {10, 12, 13, 14, 15, Long.MAX_VALUE},
          new int[] {0, 1, 2, 0, 1, 0},
          new int[] {1, 0, 0, 2, 1, 1});

  private static final CellWeights WEIGHTS = createWeights();

  private static final String STORED_TOPOLOGY =
      "02330000000005066c61796f757400170a7665727465785f696473172408656467655f6964733b1d0465"
          + "6e64735815066469676573746d1003000000010000000200000002000000000101000107000380808080"
          + "808080808001400000000000000000ffffffffffffffff05000000000000800a0000000000000006000a"
          + "01000810400001c00f3505ffffffffffff1f06000003020102041906000300ca080100000000005d699e"
          + "8dcf24a5fddb401da1506b28c8";
  private static final String STORED_WEIGHTS =
      "023d00000002096172635f636f64657306636c6f7365640408746f706f6c6f6779001007776569676874"
          + "73100c096172635f636f6465731c1506636c6f736564310c5d699e8dcf24a5fddb401da1506b28c80600"
          + "0300d01801000000000006fdffffffffffffffff01050080945126000000000400000000000000010000"
          + "00";

  /** The row at position 4 is closed. */
  private static CellWeights createWeights() {
    EdgeBatch rows =
        EdgeBatch.fromTwoWayRows(
            new long[6],
            new long[6],
            new long[] {LARGEST, NO_ARC, 3, 4, 1, 2},
            new long[] {0, 2, 3, NO_ARC, 1, 9},
            TOPOLOGY.edgeIds());
    return new CellWeights(rows.weights(), rows.arcCodes(), BitSet.valueOf(new long[] {1 << 4}));
  }

  @Test
  void listsTheOpenArcsOfRowsWithTwoWeights() {
    int[] arcs = WEIGHTS.listOpenArcs();

    assertThat(arcs).containsExactly(0, 1, 3, 4, 5, 6, 10, 11);
    assertThat(Arrays.stream(arcs).mapToLong(WEIGHTS::getArcWeight).toArray())
        .containsExactly(LARGEST, 0, 2, 3, 3, 4, 2, 9);
  }

  @Test
  void sortsTheOpenRowsByWeightAndId() {
    PackedCell rows = new CellRows(TOPOLOGY, WEIGHTS).sortByWeight();

    assertThat(
            IntStream.range(0, rows.getEdgeCount()).mapToLong(rows.edgeIds()::getValue).toArray())
        .containsExactly(10, 12, Long.MAX_VALUE, 13, 14);
  }

  @Test
  void keepsTheStoredBytesOfEachPart() {
    byte[] topology = HexFormat.of().parseHex(STORED_TOPOLOGY);
    UUID digest = CellTopology.decodeDigest(topology);
    byte[] weights = HexFormat.of().parseHex(STORED_WEIGHTS);

    assertThat(TOPOLOGY.encode()).isEqualTo(topology);
    assertThat(CellTopology.decode(topology)).usingRecursiveComparison().isEqualTo(TOPOLOGY);
    assertThat(WEIGHTS.encode(digest)).isEqualTo(weights);
    assertThat(CellWeights.decode(weights, digest)).usingRecursiveComparison().isEqualTo(WEIGHTS);
  }

  @Test
  void keepsTheStoredBytesOfTheOptionalLayers() {
    CellCoordinates coordinates =
        new CellCoordinates(
            new long[] {CellCoordinates.encodeDegrees(-0.5), CellCoordinates.UNKNOWN},
            new long[] {CellCoordinates.encodeDegrees(44.8), CellCoordinates.UNKNOWN});
    EdgeAttribute attribute = new EdgeAttribute("km", new WeightFormat(false, 2), 225, null);

    assertThat(
            Stream.of(
                    CellAttributes.encode(List.of(attribute), new long[][] {{225, 0, 7}}),
                    coordinates.encode(),
                    new CellBoxes(CellBoxes.measureBox(coordinates, 2)).encode())
                .map(HexFormat.of()::formatHex))
        .containsExactly(
            "021100000000010c6174747269627574652e6b6d000a0203000002080002e107",
            "021b00000000020a6c6f6e67697475646573000a096c61746974756465730a0a020000011f00c186fd6a02000001200001c2fd85",
            "020a000000000105626f786573001704c18df6d7061d0000000000000000ed006ca01d800d00");
  }

  @Test
  void refusesTheWeightsOfAnotherTopology() {
    assertThatThrownBy(() -> CellWeights.decode(WEIGHTS.encode(new UUID(0, 1)), new UUID(0, 2)))
        .hasMessageStartingWith("cell weights belong to the topology");
  }
}
