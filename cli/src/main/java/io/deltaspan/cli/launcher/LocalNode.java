package io.deltaspan.cli.launcher;

import io.deltaspan.client.LocalFiles;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}, and its process. Thread-safe. */
public final class LocalNode {
  static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PORT_TIMEOUT = Duration.ofSeconds(5);
  private static final int LOG_TAIL_BYTES = 3000;
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private final Path clusterDirectory;
  private final int index;
  private final String machine;
  private final int port;
  private volatile @Nullable Process child;

  LocalNode(Path clusterDirectory, int index, String machine, int port) {
    this.clusterDirectory = clusterDirectory;
    this.index = index;
    this.machine = machine;
    this.port = port;
  }

  /** Returns the index in the launcher, which is unrelated to the node id in the cluster. */
  public int getIndex() {
    return index;
  }

  public String getMachine() {
    return machine;
  }

  public String getAddress() {
    return LoopbackPorts.HOST + ":" + port;
  }

  public String getHttpAddress() {
    return LoopbackPorts.HOST + ":" + (port + 1);
  }

  public Path getDataDirectory() {
    return clusterDirectory.resolve("node-" + index);
  }

  public Path getLogFile() {
    return clusterDirectory.resolve("logs/node-" + index + ".log");
  }

  private Path getPidFile() {
    return clusterDirectory.resolve("run/node-" + index + ".pid");
  }

  /** It is in the data directory, so that emptying that brings the node back. */
  private Path getDrainMarker() {
    return getDataDirectory().resolve("drained");
  }

  boolean isDrained() {
    return Files.exists(getDrainMarker());
  }

  void markDrained() {
    LocalFiles.writePrivateJson(getDrainMarker(), true);
  }

  /** Returns the process id, if the node is running. */
  public OptionalLong findPid() {
    return findProcess().stream().mapToLong(ProcessHandle::pid).findFirst();
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  private Optional<ProcessHandle> findProcess() {
    Process process = child;
    if (process != null && process.isAlive()) {
      return Optional.of(process.toHandle());
    }
    try {
      long pid = Long.parseLong(Files.readString(getPidFile()).strip());
      return ProcessHandle.of(pid).filter(this::hasNodeArguments);
    } catch (IOException | NumberFormatException neverStarted) {
      return Optional.empty();
    }
  }

  /**
   * The pid may have been reused by an unrelated process, whose arguments differ. Of a command line
   * above 4 KiB, the JDK returns the start, and no list of arguments.
   */
  private boolean hasNodeArguments(ProcessHandle process) {
    String expected = " " + String.join(" ", listIdentifyingArguments()) + " --";
    return process.info().commandLine().orElse("").contains(expected);
  }

  private List<String> listIdentifyingArguments() {
    return List.of("io.deltaspan.cli.Main", "node", "--data-dir", getDataDirectory().toString());
  }

  /** Starts the process unless it is running; in its own session where the system allows. */
  synchronized void start(List<String> javaOptions, List<String> nodeArguments) {
    if (isRunning()) {
      return;
    }
    if (!Polling.waitUntil(PORT_TIMEOUT, this::arePortsFree)) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "port %d or %d, needed by node-%d, is in use".formatted(port, port + 1, index));
    }
    List<String> command = new ArrayList<>();
    command.add(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup");
    command.add(JAVA.toString());
    command.addAll(javaOptions);
    command.addAll(listIdentifyingArguments());
    command.addAll(nodeArguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(clusterDirectory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    // On the command line, a long class path would truncate what hasNodeArguments reads.
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    try {
      Files.createDirectories(getLogFile().getParent());
      Files.createDirectories(getPidFile().getParent());
      Process process = builder.start();
      child = process;
      // Overwriting needs no new block, which a full disk would refuse.
      try (RandomAccessFile pidFile = new RandomAccessFile(getPidFile().toFile(), "rw")) {
        pidFile.write((process.pid() + "\n").getBytes(StandardCharsets.UTF_8));
        pidFile.setLength(pidFile.getFilePointer());
      }
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot start node-" + index, failure);
    }
  }

  static String getAbsoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** Sends SIGKILL if {@code force}, otherwise SIGTERM, without waiting. */
  void signalTermination(boolean force) {
    findProcess().ifPresent(force ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
  }

  /** Sends SIGSTOP or SIGCONT. */
  public void setPaused(boolean paused) {
    runProcessCommand(paused ? "kill -STOP" : "kill -CONT");
  }

  /** Runs {@code command} in a shell, with the node's process id as its last argument. */
  public void runProcessCommand(String command) {
    long pid =
        findPid()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "node-" + index + " has exited; see " + getLogFile()));
    try {
      Process process = new ProcessBuilder("sh", "-c", command + " " + pid).start();
      if (process.onExit().join().exitValue() != 0) {
        throw new IllegalStateException("'" + command + "' failed for node-" + index);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Sends SIGKILL and waits until the process has exited and released its ports. */
  public synchronized void kill() {
    boolean wasRunning = isRunning();
    signalTermination(true);
    if (!Polling.waitUntil(EXIT_TIMEOUT, () -> !isRunning())) {
      throw new DeltaspanException(ErrorCode.INTERNAL, "node-" + index + " survived SIGKILL");
    }
    if (wasRunning) {
      Polling.waitUntil(PORT_TIMEOUT, this::arePortsFree);
    }
  }

  /** Returns whether the process runs but does not serve HTTP yet, which is its last step. */
  boolean isStarting() {
    return isRunning() && !LoopbackPorts.isListening(port + 1);
  }

  private boolean arePortsFree() {
    return LoopbackPorts.isFree(port) && LoopbackPorts.isFree(port + 1);
  }

  /** Returns the end of the log, for error messages. */
  String describeLog() {
    try (InputStream input = Files.newInputStream(getLogFile())) {
      input.skipNBytes(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
      String tail = new String(input.readNBytes(LOG_TAIL_BYTES), StandardCharsets.UTF_8);
      return getLogFile() + " ends with:\n" + tail;
    } catch (IOException failure) {
      return failure.toString();
    }
  }
}
