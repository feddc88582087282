package io.deltaspan.control.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobKindTest {
  private static JobKind decodeKind(String text) {
    return Json.decodeStrictly(Json.encode(text), JobKind.class);
  }

  /** Log entries, catalog images and the digests of requests contain these names. */
  @Test
  void storesTheReleasedKindsByName() {
    List<JobKind> kinds =
        List.of(JobKind.LOAD, JobKind.INDEX, JobKind.SSSP, JobKind.MST, JobKind.VERIFY);

    assertThat(new String(Json.encode(kinds), UTF_8))
        .isEqualTo("[\"LOAD\",\"INDEX\",\"SSSP\",\"MST\",\"VERIFY\"]");
    assertThat(Json.decodeStrictly(Json.encode(kinds), JobKind[].class))
        .containsExactlyElementsOf(kinds);
  }

  @Test
  void readsThePropertiesOfAKindThatNothingHasRegistered() {
    JobKind kind = decodeKind("flow:RESULT:true");

    assertThat(kind.getName()).isEqualTo("flow");
    assertThat(kind.storesResult()).isTrue();
    assertThat(kind.readsIndex()).isTrue();
    assertThat(kind).isSameAs(JobKind.of("flow", JobKind.Output.RESULT, true));
  }

  @Test
  void refusesAnUnknownKindWithoutProperties() {
    assertThatThrownBy(() -> decodeKind("FLOW")).hasMessageContaining("'FLOW' has no properties");
  }
}
