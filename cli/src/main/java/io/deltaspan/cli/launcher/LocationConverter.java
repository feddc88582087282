package io.deltaspan.cli.launcher;

import java.nio.file.Path;
import picocli.CommandLine;

/** Reads an {@code s3://} prefix as it is, and a directory as its absolute path. */
public final class LocationConverter implements CommandLine.ITypeConverter<String> {
  @Override
  public String convert(String text) {
    if (text.matches("s3://[\\w.-]+(/.*)?")) {
      return text;
    }
    if (text.contains("://")) {
      throw new CommandLine.TypeConversionException(
          "'" + text + "' is neither a directory nor s3://BUCKET/PREFIX");
    }
    return Path.of(text).toAbsolutePath().toString();
  }
}
