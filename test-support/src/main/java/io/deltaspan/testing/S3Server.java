package io.deltaspan.testing;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A MinIO server on loopback with one bucket, behind a proxy that can throttle and cut connections,
 * or let a test answer each request.
 */
public final class S3Server implements AutoCloseable {
  /** Answers the requests of the proxy, concurrently. */
  public interface Interceptor {
    /** Returns the bytes that the client receives before the connection ends. */
    byte[] answerRequest(S3Request request) throws IOException, InterruptedException;
  }

  public static final String BUCKET_URL = "s3://bucket";
  public static final String ACCESS_KEY = "test-access-key";
  public static final String SECRET_KEY = "test-secret-key";
  private static final String REGION = "us-east-1";

  private static final String THROTTLED_RESPONSE =
      "HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";

  private final Path directory;
  private final Process process;
  private final int serverPort;
  private final ServerSocket proxy = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
  private final Set<Socket> connections = ConcurrentHashMap.newKeySet();
  private final AtomicInteger throttledCount = new AtomicInteger();
  private final AtomicInteger cutCount = new AtomicInteger();
  private volatile boolean injectsFaults;
  private volatile @Nullable Interceptor interceptor;

  /** Configures the SDK of this process. Skips the test unless {@code minio} is on the path. */
  public S3Server(Path directory) throws IOException {
    this.directory = directory;
    // Debian has no package of it, so continuous integration installs it only with micromamba.
    assumeTrue(isOnPath("minio") || isOnPath("micromamba"), "the test requires minio");
    HostRequirements.requireFeature(isOnPath("minio"), "minio is on PATH");
    Path data = directory.resolve("data");
    Files.createDirectories(data.resolve("bucket"));
    try (ServerSocket unused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      serverPort = unused.getLocalPort();
    }
    ProcessBuilder builder =
        new ProcessBuilder(
            "minio",
            "server",
            "--quiet",
            "--certs-dir",
            directory.resolve("certs").toString(),
            "--address",
            "127.0.0.1:" + serverPort,
            data.toString());
    builder.environment().keySet().retainAll(Set.of("PATH"));
    builder
        .environment()
        .putAll(
            Map.of(
                "HOME",
                directory.toString(),
                "MINIO_ROOT_USER",
                ACCESS_KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET_KEY,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("minio.log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    Conditions.waitUntil("minio is ready", this::isReady);
    Thread.startVirtualThread(this::acceptConnections);
    Map.of(
            "aws.endpointUrlS3",
            getEndpoint().toString(),
            "aws.region",
            REGION,
            "aws.accessKeyId",
            ACCESS_KEY,
            "aws.secretAccessKey",
            SECRET_KEY,
            "aws.disableEc2Metadata",
            "true")
        .forEach(System::setProperty);
  }

  private static boolean isOnPath(String program) {
    return Stream.of(System.getenv("PATH").split(":"))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, program)));
  }

  private boolean isReady() {
    try (InputStream _ =
        URI.create("http://127.0.0.1:" + serverPort + "/minio/health/cluster")
            .toURL()
            .openStream()) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  public URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + proxy.getLocalPort());
  }

  /** Makes this server the only one that the SDK of a process with {@code environment} contacts. */
  public void configureSdk(Map<String, String> environment) {
    environment.keySet().removeIf(name -> name.matches("(?i)AWS_.*|.*_PROXY"));
    environment.putAll(
        Map.of(
            "AWS_ENDPOINT_URL",
            getEndpoint().toString(),
            "AWS_ACCESS_KEY_ID",
            ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY",
            SECRET_KEY,
            "AWS_REGION",
            REGION,
            "AWS_EC2_METADATA_DISABLED",
            "true",
            "AWS_CONFIG_FILE",
            directory.resolve("absent").toString(),
            "AWS_SHARED_CREDENTIALS_FILE",
            directory.resolve("absent").toString()));
  }

  /**
   * From now on throttles one of four connections, and cuts another after 100 kB in one direction.
   */
  public void injectFaults(boolean isEnabled) throws IOException {
    interceptor = null;
    injectsFaults = isEnabled;
    closeConnections();
  }

  /** Passes all further requests to {@code newInterceptor}, until {@link #injectFaults}. */
  public void interceptRequests(Interceptor newInterceptor) throws IOException {
    interceptor = newInterceptor;
    closeConnections();
  }

  private void closeConnections() throws IOException {
    for (Socket connection : connections) {
      connection.close();
    }
  }

  public int countThrottledRequests() {
    return throttledCount.get();
  }

  public int countCutConnections() {
    return cutCount.get();
  }

  private void acceptConnections() {
    try {
      for (int index = 0; ; index++) {
        Socket client = proxy.accept();
        int faultIndex = injectsFaults ? index % 4 : -1;
        Interceptor current = interceptor;
        Thread.startVirtualThread(
            current == null
                ? () -> serveConnection(client, faultIndex)
                : () -> serveRequest(client, current));
      }
    } catch (IOException _) {
      // The server was closed.
    }
  }

  private void serveRequest(Socket client, Interceptor current) {
    try (client) {
      client.getOutputStream().write(current.answerRequest(new S3Request(client, serverPort)));
    } catch (IOException | InterruptedException _) {
      // One side has closed the connection.
    }
  }

  private void serveConnection(Socket client, int faultIndex) {
    connections.add(client);
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      if (faultIndex == 0) {
        throttledCount.incrementAndGet();
        client.getOutputStream().write(THROTTLED_RESPONSE.getBytes(StandardCharsets.US_ASCII));
        client.getInputStream().transferTo(OutputStream.nullOutputStream());
        return;
      }
      // The other connections are cut after a whole part of an upload, so that new ones follow.
      long limitBytes = faultIndex < 0 ? Long.MAX_VALUE : faultIndex == 1 ? 100_000 : 10_000_000;
      Thread.startVirtualThread(() -> forwardBytes(server, client, limitBytes));
      forwardBytes(client, server, limitBytes);
    } catch (IOException _) {
      // One side has closed the connection.
    } finally {
      connections.remove(client);
    }
  }

  private void forwardBytes(Socket source, Socket target, long limitBytes) {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (long total = 0; total < limitBytes; ) {
        int count = source.getInputStream().read(buffer);
        if (count < 0) {
          return;
        }
        target.getOutputStream().write(buffer, 0, count);
        total += count;
      }
      cutCount.incrementAndGet();
    } catch (IOException _) {
      // The other direction has closed the sockets.
    }
  }

  @Override
  public void close() throws IOException {
    proxy.close();
    process.destroyForcibly().onExit().join();
  }
}
