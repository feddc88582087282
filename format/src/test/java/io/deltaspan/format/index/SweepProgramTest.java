package io.deltaspan.format.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pins both encodings of a sweep with one core vertex, a mirror and three pivots. */
class SweepProgramTest {
  private static final String PLANNED =
      "08010000002f020500000403010203045406020000010101010202000002010001010001000000000000"
          + "000002000001010101010a01000000808080808020040000030201020329050000010100010005070c01"
          + "001000023000f90f1c04ffffff0f";
  private static final String PATCHED =
      "0401000000020000000500000004000003030102030c0104000003030102031a0180808080802004000003"
          + "0201020329040000000500070000617018000000000005070c01001000023000f90f1c04ffffff0f";

  @Test
  void storesAPlannedSweep() {
    // The root has the columns 0, 4, 2 and 1 as local indexes; its child has 4, 1 and 3.
    FrontTree fronts =
        new FrontTree(
            2,
            new int[] {0, 4, 2, 1, 3},
            new int[] {FrontTree.NO_PARENT, 0},
            new int[] {2, 2},
            new int[] {2, 1},
            new int[] {0, 1},
            new long[] {0b1010});
    SweepArcs arcs =
        new SweepArcs(
            new int[] {0, 0, 1, 3, 5},
            new int[] {1, 0, 0, 0, 0},
            new long[] {7, 8, 9, 10, 1L << 40});
    ByteWriter output = new ByteWriter();
    new PlannedSweep(1, fronts, new int[] {0}, List.of(arcs)).write(output);

    assertThat(HexFormat.of().formatHex(output.toByteArray())).isEqualTo(PLANNED);
    assertProgram(readProgram(PLANNED));
  }

  @Test
  void storesAPatchedSweep() {
    ByteWriter output = new ByteWriter();
    readProgram(PLANNED).write(output);

    assertThat(HexFormat.of().formatHex(output.toByteArray())).isEqualTo(PATCHED);
    assertProgram(readProgram(PATCHED));
  }

  private static SweepProgram readProgram(String hex) {
    return SweepProgram.read(new ByteReader(HexFormat.of().parseHex(hex)), 1);
  }

  private static void assertProgram(SweepProgram program) {
    SweepArcs arcs =
        new SweepArcs(
            new int[] {0, 0, 1, 3, 5},
            new int[] {0, 2, 1, 3, 1},
            new long[] {7, 8, 9, 10, 1L << 40});
    assertThat(program)
        .usingRecursiveComparison()
        .isEqualTo(
            new SweepProgram(1, 2, 5, new int[] {0, 2, 1, 3}, new int[] {0, 2, 3, 4}, arcs, arcs));
  }
}
