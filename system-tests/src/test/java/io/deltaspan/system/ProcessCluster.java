package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.ServerExport;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.LoopbackPorts;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.common.Json;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import io.deltaspan.testing.TestGraph;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * A cluster of real processes, driven through the CLI. Its logs stay in {@code target/clusters}.
 */
final class ProcessCluster implements AutoCloseable {
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static final AtomicInteger NAME_COUNTER = new AtomicInteger();
  private static ProcessCluster sharedCluster;

  private final Path directory;

  /** Starts five nodes; {@code options} are added to {@code cluster start}. */
  ProcessCluster(String name, Object... options) {
    // Test classes run concurrently, and may use the same name.
    Class<?> caller =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE).getCallerClass();
    this(Path.of("target", "clusters", caller.getSimpleName() + "-" + name).toAbsolutePath());
    TemporaryCluster.deleteRecursively(directory);
    getImportDirectory().toFile().mkdirs();
    List<Object> defaults = new ArrayList<>(List.of("--import-dir", getImportDirectory()));
    for (String setting : List.of("--threads-per-node=2", "--memory-per-node=768m")) {
      String optionName = setting.substring(0, setting.indexOf('='));
      if (Stream.of(options).noneMatch(option -> option.toString().startsWith(optionName))) {
        defaults.add(setting);
      }
    }
    startNodes(concatenate(defaults, options));
  }

  /** Uses {@code directory} as it is, and starts no node. */
  ProcessCluster(Path directory) {
    this.directory = directory;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Returns the cluster of this JVM's tests that do not disturb nodes. */
  static synchronized ProcessCluster getShared() {
    if (sharedCluster == null) {
      sharedCluster = new ProcessCluster("shared-" + System.getProperty("deltaspan.testFork"));
    }
    return sharedCluster;
  }

  static String createName() {
    return "graph-" + NAME_COUNTER.incrementAndGet();
  }

  void startNodes(Object... options) {
    CommandResult.runCommand(
            concatenate(List.of("cluster", "start", "--data-dir", directory), options))
        .requireSuccess();
  }

  private static Object[] concatenate(List<Object> first, Object... second) {
    return Stream.concat(first.stream(), Stream.of(second)).toArray();
  }

  CommandResult run(Object... arguments) {
    return CommandResult.runCommand(
        concatenate(List.of(arguments), "--config", directory.resolve(ClientConfig.FILE_NAME)));
  }

  Job runJob(Object... arguments) {
    return run(concatenate(List.of(arguments), "--json")).decodeJson(Job.class);
  }

  /** Loads {@code file} under a new name, and returns the name. */
  String loadFile(Path file, Object... options) {
    String name = createName();
    run(concatenate(List.of("load", file, "--name", name), options)).requireSuccess();
    return name;
  }

  String loadText(String text, Object... options) {
    return loadFile(writeFile(text), options);
  }

  String loadGraph(TestGraph graph) throws IOException {
    Path file = writeFile("");
    graph.writeCsv(file);
    return loadFile(
        file,
        graph.directed() ? "--directed" : "--undirected",
        "--weight-type="
            + (graph.weightFormat().equals(WeightFormat.FLOAT64) ? "float64" : "auto"));
  }

  /** Writes a file outside the import directory. */
  Path writeFile(String text) {
    try {
      return Files.writeString(directory.resolve(createName() + ".csv"), text);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the exported lines, the header included. */
  List<String> exportLines(Job job, Object... filters) {
    return run(concatenate(List.of("export", job.jobId(), "--output", "-"), filters)).listLines();
  }

  /** Returns the part files of a finished server-side export as one file. */
  static byte[] joinParts(ServerExport export, TableFormat format) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    TableJoiner joiner = format.createJoiner(output);
    Path directory = Path.of(export.directory());
    // Unlike a node's own files, an export has the modes that the launcher's umask gives.
    assertThat(Files.getPosixFilePermissions(directory.resolve("_SUCCESS")))
        .isEqualTo(
            Files.getPosixFilePermissions(Files.writeString(Path.of("target/umask-probe"), "")));
    assertThat(Files.getPosixFilePermissions(directory))
        .isEqualTo(
            Files.getPosixFilePermissions(
                Files.createDirectories(Path.of("target/umask-probe-directory"))));
    for (String name : Stream.of(directory.toFile().list()).sorted().toList()) {
      if (name.startsWith("part-")) {
        joiner.appendTable(Files.readAllBytes(directory.resolve(name)));
      }
    }
    joiner.finishFile();
    return output.toByteArray();
  }

  /** Starts a request to the first node, as curl would: without the client, and without a token. */
  HttpRequest.Builder createRequest(String method, String path, String body) {
    return createRequest(getClientConfig().addresses().getFirst(), method, path, body);
  }

  static HttpRequest.Builder createRequest(
      String address, String method, String path, String body) {
    return HttpRequest.newBuilder(URI.create("http://" + address + path))
        .method(method, HttpRequest.BodyPublishers.ofString(body));
  }

  /** Sends {@code request} with the root token. */
  <T> HttpResponse<T> sendAsRoot(HttpRequest.Builder request, HttpResponse.BodyHandler<T> handler)
      throws IOException, InterruptedException {
    return HTTP.send(
        request.header("Authorization", "Bearer " + getClientConfig().token()).build(), handler);
  }

  ClusterStatus getStatus() {
    return run("cluster", "status", "--json").decodeJson(ClusterStatus.class);
  }

  /** Returns the total of all nodes, which depends less on the host's load than elapsed time. */
  Duration measureProcessorTime() {
    return getLauncher().getNodes().stream()
        .map(node -> ProcessHandle.of(node.findPid().orElseThrow()).orElseThrow())
        .map(process -> process.info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  /** Skips the files that a node renames or deletes meanwhile, and unfinished ones. */
  static List<Path> listFiles(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? Stream.of(path).filter(file -> !file.toString().endsWith(".tmp")).toList()
        : Stream.of(children).flatMap(child -> listFiles(child.toPath()).stream()).toList();
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(
            file, target.resolve(source.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  /** Starts the stopped nodes on other ports, and waits for no leader. */
  List<LocalNode> startAtNewAddresses() throws IOException {
    Path settingsFile = directory.resolve("cluster.json");
    ObjectNode settings = Json.decode(Files.readAllBytes(settingsFile), ObjectNode.class);
    Files.write(
        settingsFile,
        Json.encode(
            settings.put(
                "base_port", LoopbackPorts.findFreeRange(2 * getLauncher().getNodes().size()))));
    LocalCluster launcher = LocalCluster.configure(directory, new ClusterOptions());
    List<String> addresses = launcher.getNodes().stream().map(LocalNode::getHttpAddress).toList();
    new ClientConfig(addresses, getClientConfig().token(), null)
        .write(launcher.getClientConfigFile());
    launcher.getNodes().forEach(launcher::startNode);
    return launcher.getNodes();
  }

  Path getImportDirectory() {
    return directory.resolve("import");
  }

  LocalCluster getLauncher() {
    return LocalCluster.open(directory);
  }

  ClientConfig getClientConfig() {
    return ClientConfig.read(directory.resolve(ClientConfig.FILE_NAME));
  }

  @Override
  public void close() {
    if (Files.exists(directory.resolve(ClientConfig.FILE_NAME))) {
      getLauncher().kill();
    }
  }
}
