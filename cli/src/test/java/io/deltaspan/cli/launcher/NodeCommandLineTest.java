package io.deltaspan.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeCommandLineTest {
  /** The JVM ignores a compiler directive that matches nothing. */
  @Test
  void optimizesPackagesThatExist() {
    assertThat(NodeCommandLine.OPTIMIZED_PACKAGES)
        .allSatisfy(path -> assertThat(getClass().getClassLoader().getResource(path)).isNotNull());
  }

  @Test
  void excludesPackagesThatExist() {
    assertThat(NodeCommandLine.readDirectives().get(0).get("match"))
        .map(pattern -> pattern.asText().replace("*.*", ""))
        .filteredOn(path -> path.startsWith("io/") || path.startsWith("org/"))
        .isNotEmpty()
        .allSatisfy(path -> assertThat(getClass().getClassLoader().getResource(path)).isNotNull());
  }
}
