package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PackedJsonTest {
  record Sums(List<BigDecimal> sums) {}

  record Document(PackedJson content, int trailer) {}

  @Test
  void readsInlineContentWithoutRoundingAndWritesItPacked() {
    String sum = "0.1234567890123456789012345678901234567890";
    String json = "{\"content\": {\"sums\": [" + sum + "]}, \"trailer\": 7}";
    Document document = Json.decode(json.getBytes(StandardCharsets.UTF_8), Document.class);
    assertThat(document.content().unpack(Sums.class).sums()).containsExactly(new BigDecimal(sum));
    assertThat(document.trailer()).isEqualTo(7);
    assertThat(Json.decode(Json.encode(document), Document.class)).isEqualTo(document);
    assertThat(Json.fromTree(Json.toTree(document), Document.class)).isEqualTo(document);
  }

  @Test
  void refusesAnUnknownFieldOnlyWhenStrict() {
    PackedJson packed = PackedJson.pack(Map.of("sums", List.of(), "reverse", true));
    assertThat(packed.unpack(Sums.class).sums()).isEmpty();
    assertThatThrownBy(() -> packed.unpackStrictly(Sums.class)).hasMessageContaining("reverse");
  }
}
