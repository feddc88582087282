package io.deltaspan.benchmarks;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Spec;

/** A command that measures something and prints a report. */
abstract class ReportCommand implements Callable<Integer> {
  @Spec CommandLine.Model.CommandSpec commandSpec;

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  final void printOutput(String format, Object... arguments) {
    commandSpec.commandLine().getOut().printf(Locale.ROOT, format, arguments).flush();
  }

  static void requireUsage(boolean condition, String message) {
    if (!condition) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, message);
    }
  }
}
