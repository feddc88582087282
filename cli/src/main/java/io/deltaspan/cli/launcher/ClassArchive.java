package io.deltaspan.cli.launcher;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A class-data archive that all nodes of a large local cluster map, instead of each parsing and
 * holding its own copy of the classes. It holds what the first node loaded while the cluster
 * formed, and all classes of this project. Without it the nodes only start later and need more
 * memory.
 */
final class ClassArchive {
  private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);
  private static final Duration DUMP_TIMEOUT = Duration.ofMinutes(2);

  private final Path archiveFile;
  private final Path loadedClassFile;
  private final Path classListFile;
  private final Path logFile;
  private final File jar =
      new File(LocalNode.getAbsoluteClassPath().split(File.pathSeparator, -1)[0]);

  ClassArchive(Path clusterDirectory) {
    archiveFile = clusterDirectory.resolve("run/classes.jsa");
    loadedClassFile = clusterDirectory.resolve("run/loaded-classes.txt");
    classListFile = clusterDirectory.resolve("run/archived-classes.txt");
    logFile = clusterDirectory.resolve("logs/class-archive.log");
  }

  /** The JVM archives only the classes of jar files. */
  boolean needsBuild() {
    return jar.isFile() && archiveFile.toFile().lastModified() <= jar.lastModified();
  }

  /** Returns the option for the node whose classes {@link #buildArchive} reads. */
  String getRecordingOption() {
    return "-XX:DumpLoadedClassList=" + loadedClassFile;
  }

  /** Relocating the archive, which is the default, would give every process a private copy. */
  List<String> listJavaOptions() {
    return Files.exists(archiveFile) && !needsBuild()
        ? List.of(
            "-XX:SharedArchiveFile=" + archiveFile,
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0")
        : List.of();
  }

  void buildArchive(List<String> javaOptions) {
    List<String> command = new ArrayList<>(List.of(LocalNode.JAVA.toString()));
    command.addAll(javaOptions);
    Collections.addAll(
        command,
        "-Xmx1g",
        "-Xshare:dump",
        "-XX:SharedClassListFile=" + classListFile,
        "-XX:SharedArchiveFile=" + archiveFile,
        "-cp",
        LocalNode.getAbsoluteClassPath());
    try (JarFile classes = new JarFile(jar)) {
      // The recording node is still running, so its last line may be incomplete.
      String loaded = Files.readString(loadedClassFile);
      String ownClasses =
          classes.stream()
              .map(JarEntry::getName)
              .filter(name -> name.startsWith("io/deltaspan/") && name.endsWith(".class"))
              .map(name -> name.replace(".class", "\n"))
              .collect(Collectors.joining());
      Files.writeString(
          classListFile, loaded.substring(0, loaded.lastIndexOf('\n') + 1) + ownClasses);
      Process dump =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(logFile.toFile())
              .start();
      if (!Polling.waitUntil(DUMP_TIMEOUT, () -> !dump.isAlive()) || dump.exitValue() != 0) {
        dump.destroyForcibly();
        Files.deleteIfExists(archiveFile);
        LOG.warn("the nodes start without a class archive; see {}", logFile);
      }
    } catch (IOException failure) {
      LOG.warn("the nodes start without a class archive: {}", failure.toString());
    }
  }
}
