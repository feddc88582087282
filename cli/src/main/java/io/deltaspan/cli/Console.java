package io.deltaspan.cli;

import io.deltaspan.client.OutputFiles;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Where a command writes: results to standard output, everything else to standard error. */
record Console(OutputStream output, PrintStream error, boolean json) {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Prints {@code document} as JSON under {@code --json}, and {@code text} otherwise. */
  void printResult(Object document, String text) {
    try {
      String content =
          json ? Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(document) : text;
      output.write((content + "\n").getBytes(StandardCharsets.UTF_8));
      output.flush();
    } catch (IOException failure) {
      throw describeOutputFailure(failure);
    }
  }

  /** Writes {@code file}, and returns whether standard output is still free for a result. */
  boolean writeFile(Path file, OutputFiles.ContentWriter writer) {
    if (!OutputFiles.isStandardOutput(file)) {
      OutputFiles.writeFile(file, writer);
      return true;
    }
    BaseCommand.requireUsage(!json, "--json and the output " + file + " both use standard output");
    try {
      writer.writeContent(output);
      output.flush();
      return false;
    } catch (IOException failure) {
      throw describeOutputFailure(failure);
    }
  }

  /** Writes a command's only output, whose name is its result under {@code --json}. */
  void writeOutput(Path file, OutputFiles.ContentWriter writer) {
    if (writeFile(file, writer) && json) {
      printResult(Map.of("output", file.toString()), "");
    }
  }

  static DeltaspanException describeOutputFailure(IOException failure) {
    return new DeltaspanException(
        ErrorCode.INTERNAL, "cannot write to standard output: " + failure.getMessage(), failure);
  }

  void printNote(String message) {
    error.println(message);
  }

  void printNotes(List<String> notes) {
    notes.forEach(note -> printNote("note: " + note));
  }

  /** Returns a listener that prints a line every few seconds, and so nothing for quick work. */
  ProgressListener createProgressListener(String label) {
    long startNanos = System.nanoTime();
    AtomicLong printedNanos = new AtomicLong(startNanos);
    Set<String> printedNotes = new HashSet<>();
    return new ProgressListener() {
      @Override
      public void reportNote(String note) {
        if (printedNotes.add(note)) {
          printNote("note: " + note);
        }
      }

      @Override
      public void reportProgress(String phase, double fraction) {
        long nowNanos = System.nanoTime();
        if (nowNanos - printedNanos.get() >= PROGRESS_INTERVAL_NANOS) {
          printedNanos.set(nowNanos);
          error.printf(
              Locale.ROOT,
              "%s: %s, %.0f%% (%.0f s)%n",
              label,
              phase,
              100 * fraction,
              (nowNanos - startNanos) / 1e9);
        }
      }
    };
  }
}
