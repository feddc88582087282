package io.deltaspan.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import org.junit.jupiter.api.Test;

class PartTest {
  private static byte[] encodeSample() {
    Part.Writer writer = new Part.Writer();
    writer.openSection("first").putLong(7);
    var _ = writer.openSection("empty");
    writer.openSection("last").putString("text");
    writer.requireFeature("wide");
    return writer.encode();
  }

  @Test
  void readsSectionsInAnyOrderAndOnlyToTheirEnd() {
    Part part = new Part(encodeSample(), "sample", Set.of("wide", "other"));

    assertThat(part.openSection("last").getString()).isEqualTo("text");
    assertThat(part.openSection("first").getRemaining()).isEqualTo(Long.BYTES);
    assertThat(part.openSection("first").getLong()).isEqualTo(7);
    assertThat(part.openSection("empty").hasRemaining()).isFalse();
    assertThatThrownBy(() -> part.openSection("absent")).hasMessage("sample has no section absent");
  }

  @Test
  void refusesUnknownFeatureAndVersion() {
    assertThatThrownBy(() -> new Part(encodeSample(), "sample", Set.of()))
        .hasMessageContaining("requires the feature wide");
    assertThatThrownBy(() -> new Part(new byte[] {3}, "sample", Set.of()))
        .hasMessageContaining("format version 3");
  }
}
