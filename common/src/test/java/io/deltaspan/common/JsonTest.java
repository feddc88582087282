package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

class JsonTest {
  record Total(BigDecimal sum) {}

  @Test
  void decimalsSurviveTreesAndBytesExactly() {
    BigDecimal sum = new BigDecimal(Double.MAX_VALUE).add(new BigDecimal(Double.MIN_VALUE));
    JsonNode tree = Json.decode(Json.encode(Json.toTree(new Total(sum))), JsonNode.class);
    assertThat(Json.fromTree(tree, Total.class).sum()).isEqualByComparingTo(sum);
  }
}
