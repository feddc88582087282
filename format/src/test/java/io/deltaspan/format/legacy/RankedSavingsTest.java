package io.deltaspan.format.legacy;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.result.SourceBatchPart;
import java.util.Arrays;
import java.util.Base64;
import org.junit.jupiter.api.Test;

class RankedSavingsTest {
  /**
   * Release 13cda3d7 wrote this. Its reference is 1000 + i for 38 vertices, and unreachable for
   * two. The first column has codes and an escape, and the second only escapes.
   */
  private static final byte[] PART =
      Base64.getMimeDecoder()
          .decode(
              """
              AQIAAABIAAAAZgAAAJgAAAAAAAAAAAAAAAAAAAAAAAAAAI4IKOgHBkAgDERhHEiiLEzjPFAkTVRlXVim
              bVznfWAojmRpmgAACwAAAAEFBQAFIgD0AQAAAAAo3qH33nvvjQQB9AMADAAAAAEJACgAB6CQaEQqmU6o
              lGrFarlesJhsRqvZbricbsfr+X7AoHBILAIAAAAAAAA=
              """);

  @Test
  void readsBothFormsOfAReleasedPart() {
    long[] expected = new long[40];
    Arrays.setAll(expected, index -> 1005 + index - (index == 7 ? 500 : index % 4 == 0 ? 1 : 2));
    expected[38] = 7;
    expected[39] = UNREACHABLE;
    assertThat(SourceBatchPart.readColumn(PART, 0).distances()).isEqualTo(expected);

    Arrays.setAll(expected, index -> index < 38 ? 1009 - 32 : UNREACHABLE);
    assertThat(SourceBatchPart.readColumn(PART, 1).distances()).isEqualTo(expected);
  }
}
