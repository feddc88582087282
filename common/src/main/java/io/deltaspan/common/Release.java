package io.deltaspan.common;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** The release of this build. */
public final class Release {
  /** The version in pom.xml, which Maven writes into a resource. */
  public static final String VERSION = readVersion();

  private Release() {}

  private static String readVersion() {
    try (InputStream input = Release.class.getResourceAsStream("release.properties")) {
      Properties properties = new Properties();
      properties.load(input);
      return properties.getProperty("version");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
