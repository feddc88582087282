package io.deltaspan.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PackedUploadTest {
  private static final byte[] BODY = "0123456789,\n.-e :K".getBytes(US_ASCII);

  private static byte[] unpackText(int sizeBytes) throws IOException {
    return PackedUpload.openText(new ByteArrayInputStream(BODY), sizeBytes).readAllBytes();
  }

  @Test
  void unpacksTwoIndexesPerByte() throws IOException {
    assertThat(unpackText(4)).asString(US_ASCII).isEqualTo("3,4\n");
    assertThat(unpackText(3)).asString(US_ASCII).isEqualTo("3,4");
  }

  @Test
  void refusesABodyOfAnotherSize() {
    assertThatThrownBy(() -> unpackText(2)).hasMessageContaining("the body must have");
    assertThatThrownBy(() -> unpackText(5)).hasMessageContaining("the body must have");
  }
}
