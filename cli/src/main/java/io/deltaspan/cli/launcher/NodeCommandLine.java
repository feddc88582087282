package io.deltaspan.cli.launcher;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.client.LocalFiles;
import io.deltaspan.common.Json;
import io.deltaspan.transport.ScalingRules;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The JVM options and the arguments with which a {@link LocalCluster} starts its nodes. */
record NodeCommandLine(
    ClusterDirectory directory, ClusterSettings settings, List<LocalNode> seeds) {
  private static final String DIRECTIVES_FILE_NAME = "compiler-directives.json";

  /**
   * A tiny node has too little work to repay the optimizing compiler, except in the index, whose
   * vector code is ten times slower without it (journal/thousand-nodes.md).
   */
  static final List<String> OPTIMIZED_PACKAGES =
      List.of("io/deltaspan/engine/hierarchy/", "io/deltaspan/format/index/");

  private static final List<Map<String, Object>> TINY_NODE_DIRECTIVES =
      List.of(
          Map.of(
              "match",
              OPTIMIZED_PACKAGES.stream().map(path -> path + "*.*").toList(),
              "c2",
              Map.of("Exclude", false)),
          Map.of("match", "*.*", "c2", Map.of("Exclude", true)));

  private Path getDirectivesFile() {
    return directory.path().resolve(DIRECTIVES_FILE_NAME);
  }

  /** Returns deploy/compiler-directives.json, which keeps plumbing from the optimizing compiler. */
  static JsonNode readDirectives() {
    try (InputStream input =
        NodeCommandLine.class.getResourceAsStream("/" + DIRECTIVES_FILE_NAME)) {
      return Json.decode(input.readAllBytes(), JsonNode.class);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Writes the file that {@link #listJavaOptions} names. */
  void writeCompilerDirectives() {
    LocalFiles.writePrivateJson(
        getDirectivesFile(),
        settings.resources().isTiny() ? TINY_NODE_DIRECTIVES : readDirectives());
  }

  List<String> listJavaOptions() {
    List<String> options = new ArrayList<>();
    Collections.addAll(
        options,
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:CompilerDirectivesFile=" + getDirectivesFile());
    options.addAll(settings.resources().listJavaOptions());
    return options;
  }

  /** Returns the options of the {@code node} command, except {@code --data-dir}. */
  List<String> listArguments(LocalNode node, List<String> extraArguments) {
    List<String> arguments = new ArrayList<>();
    Collections.addAll(
        arguments,
        "--listen=" + node.getAddress(),
        "--machine=" + node.getMachine(),
        "--credentials=" + directory.getCredentialsFile(),
        "--memory=" + settings.resources().heapBytes(),
        "--threads=" + settings.resources().threadCount(),
        "--fault-tolerance=" + settings.faultTolerance(),
        "--timeout-scale=" + computeTimeoutScale(),
        settings.tls() ? "--tls" : "--no-tls");
    settings.findZone(node.getMachine()).ifPresent(zone -> arguments.add("--zone=" + zone));
    settings.importDirectories().forEach(path -> arguments.add("--import-dir=" + path));
    arguments.add(
        "--export-dir="
            + Objects.requireNonNullElse(
                settings.exportDirectory(), directory.path().resolve("exports")));
    if (!extraArguments.contains("--join")) {
      seeds.stream()
          .filter(seed -> seed.getIndex() != node.getIndex())
          .forEach(seed -> arguments.add("--join=" + seed.getAddress()));
    }
    arguments.addAll(extraArguments);
    return arguments;
  }

  /**
   * Returns the timeout scale that nodes need before a leader sets one. Half of the rule's value
   * suffices there, and keeps the election timeout, which is fixed at the start, short.
   */
  private int computeTimeoutScale() {
    double workersPerProcessor =
        (double) settings.countWorkers() / Runtime.getRuntime().availableProcessors();
    return settings.machines().size() <= LocalCluster.MAX_SEED_COUNT
        ? 1
        : Math.min(100, Math.ceilDiv(ScalingRules.computeTimeoutScale(workersPerProcessor), 2));
  }
}
