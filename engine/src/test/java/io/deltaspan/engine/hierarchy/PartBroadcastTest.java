package io.deltaspan.engine.hierarchy;

import static io.deltaspan.engine.hierarchy.PartBroadcast.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.Part;
import io.deltaspan.testing.MemoryArtifact;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartBroadcastTest {
  private final MemoryArtifact parts = new MemoryArtifact();
  private final PartBroadcast broadcast =
      new PartBroadcast(
          (partIndex, chunk) ->
              CompletableFuture.completedFuture(PartBroadcast.readChunk(parts, partIndex, chunk)));

  private static byte[] drawBytes(int length) {
    byte[] content = new byte[length];
    new SplittableRandom(length).nextBytes(content);
    return content;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, CHUNK_BYTES, 19 * CHUNK_BYTES + 5})
  void readsAPartUpToItsLastNeededSection(int length) {
    Part.Writer writer = new Part.Writer();
    writer.openSection("first").putBytes(drawBytes(length), 0, length);
    writer.openSection("second").putBytes(drawBytes(2 * CHUNK_BYTES), 0, 2 * CHUNK_BYTES);
    byte[] content = writer.encode();
    parts.writePart(0, content);

    assertThat(broadcast.readSections(0, _ -> true)).isEqualTo(content);
    assertThat(broadcast.readSections(0, "first"::equals))
        .isEqualTo(Arrays.copyOf(content, Math.max(CHUNK_BYTES, content.length - 2 * CHUNK_BYTES)));
  }

  @Test
  void skipsTheChunksOfUnneededSections() {
    Part.Writer writer = new Part.Writer();
    writer.openSection("first").putBytes(drawBytes(5 * CHUNK_BYTES), 0, 5 * CHUNK_BYTES);
    writer.openSection("second").putBytes(drawBytes(CHUNK_BYTES), 0, CHUNK_BYTES);
    parts.writePart(0, writer.encode());

    Part part = new Part(broadcast.readSections(0, "second"::equals), "test", Set.of());

    assertThat(part.openSection("second").getBytes(CHUNK_BYTES)).isEqualTo(drawBytes(CHUNK_BYTES));
    assertThat(parts.takeReadBytes().get(0)).isLessThan(3L * CHUNK_BYTES);
  }

  @Test
  void readsAllOfAPartWithoutSections() {
    byte[] content = drawBytes(3 * CHUNK_BYTES);
    content[0] = 1;
    parts.writePart(0, content);
    assertThat(broadcast.readSections(0, _ -> false)).isEqualTo(content);
  }
}
