package io.deltaspan.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URLDecoder;
import java.util.Optional;
import java.util.regex.Pattern;

/** A request that the proxy of an {@link S3Server} has received, and has not yet forwarded. */
public final class S3Request {
  static final String HEAD_END = "\r\n\r\n";

  private final String head;
  private final byte[] body;
  private final int serverPort;

  /** Reads the next request of {@code client}. */
  S3Request(Socket client, int serverPort) throws IOException {
    this.serverPort = serverPort;
    InputStream input = client.getInputStream();
    StringBuilder text = new StringBuilder();
    while (text.indexOf(HEAD_END, Math.max(0, text.length() - HEAD_END.length())) < 0) {
      int value = input.read();
      if (value < 0) {
        throw new EOFException();
      }
      text.append((char) value);
    }
    head = text.toString();
    if (findHeader("Expect").isPresent()) {
      client.getOutputStream().write(("HTTP/1.1 100 Continue" + HEAD_END).getBytes(ISO_8859_1));
    }
    body = input.readNBytes(findHeader("Content-Length").map(Integer::parseInt).orElse(0));
  }

  public Optional<String> findHeader(String name) {
    return Pattern.compile("(?im)^" + name + ": (.*)$")
        .matcher(head)
        .results()
        .findFirst()
        .map(match -> match.group(1));
  }

  /** Returns whether {@code regex} occurs in the method, the decoded path and the query. */
  public boolean matchesTarget(String regex) {
    return Pattern.compile(regex).matcher(toString()).find();
  }

  public boolean isCopy() {
    return findHeader("x-amz-copy-source").isPresent();
  }

  /** Returns the server's whole reply, after which the connection ends. */
  public byte[] forwardToServer() throws IOException {
    try (Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      String closingHead =
          head.replaceAll("(?im)^(Expect|Connection): .*\r\n", "")
              .replace(HEAD_END, "\r\nConnection: close" + HEAD_END);
      server.getOutputStream().write(closingHead.getBytes(ISO_8859_1));
      server.getOutputStream().write(body);
      return server.getInputStream().readAllBytes();
    }
  }

  /** Returns the reply of a server that refuses the request with S3's error {@code code}. */
  public byte[] createError(int status, String code) {
    String content = "<Error><Code>%s</Code><Message>injected</Message></Error>".formatted(code);
    return ("HTTP/1.1 %d Error\r\nConnection: close\r\nContent-Length: %d"
                .formatted(status, content.length())
            + HEAD_END
            + (head.startsWith("HEAD") ? "" : content))
        .getBytes(ISO_8859_1);
  }

  @Override
  public String toString() {
    return URLDecoder.decode(head.substring(0, head.indexOf(" HTTP/")), UTF_8);
  }
}
