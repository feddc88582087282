package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.PartStripes.CHUNK_BYTES;
import static io.deltaspan.engine.hierarchy.query.PartStripes.COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.testing.MemoryArtifact;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartStripesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, CHUNK_BYTES, COUNT * CHUNK_BYTES, (COUNT + 3) * CHUNK_BYTES + 5})
  void joinsStripesToThePart(int length) {
    byte[] content = new byte[length];
    new SplittableRandom(length).nextBytes(content);
    MemoryArtifact parts = new MemoryArtifact();
    parts.writePart(0, content);
    List<byte[]> stripes =
        IntStream.range(0, COUNT)
            .mapToObj(stripe -> PartStripes.readStripe(parts, 0, stripe))
            .toList();
    assertThat(PartStripes.joinStripes(stripes)).isEqualTo(content);
  }
}
