package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFilesTest {
  @Test
  void syncsTheDirectoryLast(@TempDir Path directory) throws IOException {
    Path recordingFile = directory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      OutputFiles.writeFile(directory.resolve("rows.csv"), output -> output.write('1'));
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .extracting(event -> event.getString("path"))
        .endsWith(directory.toRealPath().toString());
  }
}
