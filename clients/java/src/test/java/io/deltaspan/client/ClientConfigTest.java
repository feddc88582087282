package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.common.DeltaspanException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientConfigTest {
  private static final String TOKEN = "dsp_0123456789abcdef";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'addresses': ['ADDRESS'], 'token': TOKEN}",
        "TOKEN",
        "'{token: TOKEN}'",
        "{'addresses': 'TOKEN', 'token': 'ADDRESS'}",
        "{'addresses': ['ADDRESS'], 'token': 'TOKEN\\n'}"
      })
  void refusesMalformedFileWithoutQuotingToken(String template, @TempDir Path directory)
      throws IOException {
    try (StubNode node = new StubNode(exchange -> StubNode.sendJson(exchange, 200, new int[0]))) {
      String text =
          template.replace('\'', '"').replace("ADDRESS", node.getAddress()).replace("TOKEN", TOKEN);
      Path file = Files.writeString(directory.resolve("client.json"), text);
      Throwable failure =
          catchThrowable(() -> new DeltaspanClient(ClientConfig.read(file)).listSnapshots());
      assertThat(failure).isInstanceOf(DeltaspanException.class);
      StringWriter trace = new StringWriter();
      failure.printStackTrace(new PrintWriter(trace));
      assertThat(trace.toString()).contains("client configuration").doesNotContain(TOKEN);
    }
  }
}
