package io.deltaspan.cli;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine;

/** Parses durations such as {@code 90s}, {@code 10m}, {@code 12h} and {@code 30d}. */
final class DurationConverter implements CommandLine.ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    if (!text.matches("\\d{1,5}[smhd]")) {
      throw new CommandLine.TypeConversionException(
          "'" + text + "' is not a duration such as 90s, 10m, 12h or 30d");
    }
    ChronoUnit unit =
        switch (text.charAt(text.length() - 1)) {
          case 's' -> ChronoUnit.SECONDS;
          case 'm' -> ChronoUnit.MINUTES;
          case 'h' -> ChronoUnit.HOURS;
          default -> ChronoUnit.DAYS;
        };
    return Duration.of(Long.parseLong(text.substring(0, text.length() - 1)), unit);
  }
}
