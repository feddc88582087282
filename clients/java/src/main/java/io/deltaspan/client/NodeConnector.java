package io.deltaspan.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.deltaspan.api.ApiRevision;
import io.deltaspan.api.ClusterHeaders;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.api.ResponseEvent;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends one attempt of a call to one node.
 *
 * <p>A paused process still accepts connections, and no fixed timeout separates it from a node that
 * is decoding a large cell. So while an attempt is pending, the node's health endpoint is probed,
 * and the attempt is abandoned when a probe times out and no response bytes arrive. The probe also
 * tells whether the node is working on the request. If it is not and no response bytes arrive, the
 * connection has stalled: the request is sent on another one too, and the first outcome counts.
 */
final class NodeConnector {
  private static final long PROBE_INTERVAL_MILLIS = 1000;

  /** Twice the interval of a node's heartbeats. */
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration CLUSTER_CHECK_TIMEOUT = Duration.ofSeconds(2);

  /** A write of at most this size does not block. */
  private static final int SOCKET_BUFFER_BYTES = 32 << 10;

  private static final int TLS_PROBE_MILLIS = 2000;
  private static final int TLS_ALERT_RECORD_TYPE = 21;
  private static final String HEALTH_PATH = "/v1/health";
  private static final String PLAIN_PROBE = "GET /v1/health HTTP/1.0\r\n\r\n";
  private static final HttpCall<byte[]> IDENTITY_CALL = HttpCall.createEmpty("GET", "/v1/identity");

  /** The node answers probes, so it must not be reported as unreachable. */
  static final class LateResponseException extends IOException {
    LateResponseException(String address, SocketTimeoutException timeout) {
      super(
          "the node at " + address + " is running, but did not answer this request in time",
          timeout);
    }
  }

  private final String userName;
  private final String token;
  private final ClusterPin clusterPin;
  private final @Nullable SSLSocketFactory socketFactory;

  NodeConnector(ClientConfig config, String userName) {
    this.userName = userName.replaceAll("[^!-~]", "_");
    token = config.token();
    // HttpURLConnection's own refusal would quote the token.
    if (!token.matches("[ -~\\xa0-\\xff]*")) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "\"token\" of the client configuration has a line break or another character that an HTTP header cannot hold");
    }
    socketFactory = config.certificate() == null ? null : pinCertificate(config.certificate());
    clusterPin = new ClusterPin(config.addresses(), this::fetchClusterId);
  }

  void forgetCluster() {
    clusterPin.forgetCluster();
  }

  /** Leaves an idle connection for the next call, if the node answers. Sends no token. */
  void prepareConnection(String address) {
    var _ = fetchClusterId(address);
  }

  private Optional<String> fetchClusterId(String address) {
    try {
      HttpURLConnection connection =
          openConnection(address, HEALTH_PATH, CLUSTER_CHECK_TIMEOUT, CLUSTER_CHECK_TIMEOUT);
      var _ = fetchHealth(connection);
      return Optional.ofNullable(connection.getHeaderField(ClusterHeaders.CLUSTER_ID));
    } catch (IOException | DeltaspanException _) {
      return Optional.empty();
    }
  }

  /** Returns the response, or throws the node's error as a {@link DeltaspanException}. */
  <T> T sendAttempt(
      String address,
      HttpCall<T> call,
      String requestId,
      @Nullable Long deadlineMillis,
      Duration probeTimeout)
      throws IOException, InterruptedException {
    StallDetector detector = new StallDetector(call.getStallTimeout());
    Callable<T> sender =
        () -> exchange(address, call, requestId, deadlineMillis, probeTimeout, detector);
    CompletionService<T> completions =
        new ExecutorCompletionService<>(selectThreadBuilder(call)::start);
    List<Future<T>> exchanges = new ArrayList<>();
    boolean hasAnsweredProbe = false;
    try {
      exchanges.add(completions.submit(sender));
      Future<T> first;
      long intervalMillis = Math.min(PROBE_INTERVAL_MILLIS, probeTimeout.toMillis() / 2);
      while ((first = completions.poll(intervalMillis, TimeUnit.MILLISECONDS)) == null) {
        Duration timeout = detector.extendProbeTimeout(probeTimeout);
        boolean isResponsive = probeNode(address, requestId, timeout, detector);
        if (exchanges.stream().anyMatch(Future::isDone)) {
          continue;
        }
        hasAnsweredProbe = isResponsive;
        Duration silenceTimeout = Collections.max(List.of(timeout, HEARTBEAT_TIMEOUT));
        if (!isResponsive && !detector.hasReceivedWithin(silenceTimeout)) {
          throw new SocketTimeoutException("no response in " + timeout.toMillis() + " ms");
        }
        if (call.allowsDuplicate() && detector.pollStall()) {
          exchanges.add(completions.submit(sender));
        }
      }
      return first.get();
    } catch (ExecutionException failure) {
      if (exchanges.size() > 1 && call.changesCatalog() && isRejection(failure)) {
        throw new SocketTimeoutException("the connection stalled, and a duplicate was refused");
      }
      if (hasAnsweredProbe && failure.getCause() instanceof SocketTimeoutException timeout) {
        throw new LateResponseException(address, timeout);
      }
      switch (failure.getCause()) {
        case IOException networkFailure -> throw networkFailure;
        case UncheckedIOException fileFailure -> throw fileFailure;
        case OutOfMemoryError exhaustion ->
            throw new DeltaspanException(
                ErrorCode.INTERNAL, "this client ran out of memory", exhaustion);
        case null, default -> throw DeltaspanException.from(failure);
      }
    } finally {
      exchanges.forEach(exchange -> exchange.cancel(true));
    }
  }

  /** Returns whether the failure would tell the caller that the attempt had no effect. */
  private static boolean isRejection(ExecutionException failure) {
    return failure.getCause() instanceof ConnectException
        || (failure.getCause() instanceof DeltaspanException error
            && error.getCode() == ErrorCode.BUSY);
  }

  /**
   * A large upload needs a virtual thread, whose interruption closes the socket even during a
   * blocked write. But once a virtual thread has waited for a socket, the JVM's exit waits 0.3 s
   * for its poller threads. So any other call gets a platform thread, which its read timeout ends.
   */
  private static Thread.Builder selectThreadBuilder(HttpCall<?> call) {
    HttpCall.Body body = call.body();
    return body != null && body.streamed() && body.sizeBytes() > SOCKET_BUFFER_BYTES
        ? Thread.ofVirtual()
        : Thread.ofPlatform().daemon();
  }

  /** Returns whether the node responds. The request counts as active unless the node denies it. */
  private boolean probeNode(
      String address, String requestId, Duration timeout, StallDetector detector) {
    try {
      if (fetchHealth(
              openConnection(address, HEALTH_PATH + "?request_id=" + requestId, timeout, timeout))
          .path("request_active")
          .asBoolean(true)) {
        detector.recordActivity();
      }
      detector.recordAnsweredProbe();
      return true;
    } catch (IOException failure) {
      return false;
    }
  }

  /**
   * Returns the node's estimate of the leader's time, unless a proxy answers. Throws {@link
   * OutdatedNodeException}, so that no change is sent to such a node.
   */
  @Nullable Long fetchLeaderMillis(String address, Duration timeout)
      throws IOException, InterruptedException {
    HttpURLConnection connection = openConnection(address, HEALTH_PATH, timeout, timeout);
    int status = readStatus(connection);
    clusterPin.checkResponse(address, connection);
    boolean isSupported = status == HttpURLConnection.HTTP_OK && hasRevision(connection);
    JsonNode time = fetchHealth(connection).path("leader_time_millis");
    if (status >= HttpURLConnection.HTTP_INTERNAL_ERROR) {
      throw new IOException("the health check failed with status " + status);
    }
    if (!isSupported) {
      // A proxy may have answered, but it forwards a request that needs the token.
      sendAttempt(address, IDENTITY_CALL, UUID.randomUUID().toString(), null, timeout);
    }
    return time.isIntegralNumber() ? time.asLong() : null;
  }

  private static boolean hasRevision(HttpURLConnection connection) {
    return ApiRevision.isSupported(connection.getHeaderField(ApiRevision.HEADER));
  }

  /** Returns no fields if a proxy answers the request itself. */
  private static JsonNode fetchHealth(HttpURLConnection connection) throws IOException {
    if (readStatus(connection) != HttpURLConnection.HTTP_OK) {
      connection.disconnect();
      return MissingNode.getInstance();
    }
    try (InputStream input = connection.getInputStream()) {
      return Json.MAPPER.readTree(input.readAllBytes());
    } catch (JsonProcessingException _) {
      return MissingNode.getInstance();
    }
  }

  /** Returns a message if the node and the configuration disagree about TLS. Sends no token. */
  Optional<String> findTlsMismatch(String address) {
    URI uri = createUri(address, "/");
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()), TLS_PROBE_MILLIS);
      socket.setSoTimeout(TLS_PROBE_MILLIS);
      socket.getOutputStream().write(PLAIN_PROBE.getBytes(StandardCharsets.US_ASCII));
      int firstByte = socket.getInputStream().read();
      if (socketFactory == null && firstByte == TLS_ALERT_RECORD_TYPE) {
        return Optional.of(
            "the node uses TLS, but the client configuration has no \"certificate\"");
      }
      if (socketFactory != null && firstByte == 'H') {
        return Optional.of(
            "the node does not use TLS, but the client configuration has a \"certificate\"");
      }
    } catch (IOException | IllegalArgumentException _) {
      // The caller reports the failure of its own request.
    }
    return Optional.empty();
  }

  private <T> T exchange(
      String address,
      HttpCall<T> call,
      String requestId,
      @Nullable Long deadlineMillis,
      Duration connectTimeout,
      StallDetector detector)
      throws IOException {
    HttpURLConnection connection =
        openConnection(address, call.path(), connectTimeout, call.readTimeout());
    connection.setRequestMethod(call.method());
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty("Deltaspan-User", userName);
    connection.setRequestProperty("Deltaspan-Request-Id", requestId);
    connection.setRequestProperty("Accept", ResponseEvent.CONTENT_TYPE + ", */*");
    clusterPin.addHeader(connection);
    if (deadlineMillis != null) {
      connection.setRequestProperty("Deltaspan-Deadline", deadlineMillis.toString());
    }
    if (call.idempotencyKey() != null) {
      connection.setRequestProperty("Idempotency-Key", call.idempotencyKey());
      connection.setRequestProperty(
          "Deltaspan-Client-Time", Long.toString(System.currentTimeMillis()));
    }
    HttpCall.Body body = call.body();
    // In any other mode HttpURLConnection resends a request when its connection is closed, which
    // would hide the unanswered attempt of a change.
    boolean isStreamingMode = call.changesCatalog() || (body != null && body.streamed());
    if (isStreamingMode) {
      connection.setDoOutput(true);
      connection.setFixedLengthStreamingMode(body == null ? 0 : body.sizeBytes());
    }
    if (body != null) {
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", body.contentType());
      connectOrClose(connection);
      try (OutputStream output = connection.getOutputStream()) {
        body.content().writeTo(output);
      }
    }
    int status = readStatus(connection);
    clusterPin.checkResponse(address, connection);
    if (isStreamingMode && status == HttpURLConnection.HTTP_UNAUTHORIZED) {
      // Streaming mode discards the body of this status, so a read fetches the node's message.
      exchange(address, IDENTITY_CALL, requestId, null, connectTimeout, detector);
    }
    if (status / 100 != 2) {
      DeltaspanException error = readError(connection, status);
      // A proxy may answer UNAVAILABLE for a change that it has forwarded.
      if (hasRevision(connection) || error.getCode() == ErrorCode.UNAVAILABLE) {
        throw error;
      }
    }
    if (!hasRevision(connection)) {
      boolean isWhole = hasFraming(connection);
      connection.disconnect();
      throw isWhole
          ? new OutdatedNodeException(address)
          : new IOException("the response has no Content-Length, so it may have been cut off");
    }
    try (InputStream input = detector.monitorStream(connection.getInputStream())) {
      // A proxy may add a parameter, such as a charset.
      String mediaType = String.valueOf(connection.getContentType()).split(";", 2)[0].strip();
      if (ResponseEvent.CONTENT_TYPE.equalsIgnoreCase(mediaType)) {
        return EventInputStream.readResponse(input, call.responseReader());
      }
      long sizeBytes = connection.getContentLengthLong();
      return sizeBytes < 0
          ? call.responseReader().readResponse(input)
          : call.responseReader().readResponse(input, sizeBytes);
    }
  }

  /** A node sends its framing after its revision, so headers that were cut off lack both. */
  private static boolean hasFraming(HttpURLConnection connection) {
    return connection.getContentLengthLong() >= 0
        || connection.getHeaderField("Transfer-Encoding") != null;
  }

  /** The JDK leaves the socket open if the TLS handshake times out. */
  private static void connectOrClose(HttpURLConnection connection) throws IOException {
    try {
      connection.connect();
    } catch (IOException failure) {
      connection.disconnect();
      throw failure;
    }
  }

  /** Throws {@link ConnectException} only if the node cannot have received the request. */
  private static int readStatus(HttpURLConnection connection) throws IOException {
    connectOrClose(connection);
    try {
      return connection.getResponseCode();
    } catch (ConnectException failure) {
      // HttpURLConnection resends a read by itself when the first connection is closed.
      throw new IOException("the connection was closed: " + failure.getMessage(), failure);
    }
  }

  private static DeltaspanException readError(HttpURLConnection connection, int status)
      throws IOException {
    try (InputStream input = connection.getErrorStream()) {
      ErrorResponse error =
          input == null ? null : Json.MAPPER.readValue(input.readAllBytes(), ErrorResponse.class);
      if (error == null || error.code() == null) {
        throw new IOException("HTTP status " + status + " without an error code");
      }
      return new DeltaspanException(error.code(), error.message());
    }
  }

  private HttpURLConnection openConnection(
      String address, String path, Duration connectTimeout, Duration readTimeout)
      throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) createUri(address, path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout((int) connectTimeout.toMillis());
    connection.setReadTimeout((int) readTimeout.toMillis());
    connection.setInstanceFollowRedirects(false);
    if (socketFactory != null && connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(socketFactory);
      secureConnection.setHostnameVerifier(PinnedHostnameVerifier.INSTANCE);
    }
    return connection;
  }

  private URI createUri(String address, String path) {
    try {
      return URI.create((socketFactory == null ? "http://" : "https://") + address + path);
    } catch (IllegalArgumentException failure) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "address '" + address + "' is not HOST:PORT", failure);
    }
  }

  /** All nodes share the one trusted certificate, so it identifies the cluster, not a host. */
  private enum PinnedHostnameVerifier implements HostnameVerifier {
    INSTANCE;

    @Override
    public boolean verify(String hostname, SSLSession session) {
      return true;
    }
  }

  private static SSLSocketFactory pinCertificate(String certificatePem) {
    try {
      KeyStore trustStore = KeyStore.getInstance("PKCS12");
      trustStore.load(null, null);
      InputStream pem = new ByteArrayInputStream(certificatePem.getBytes(StandardCharsets.UTF_8));
      trustStore.setCertificateEntry(
          "cluster", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
      trustManagers.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException | IOException failure) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "\"certificate\" of the client configuration is not a PEM certificate",
          failure);
    }
  }
}
