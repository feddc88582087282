package io.deltaspan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.faults.Event.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A short campaign on real processes. Its history and logs stay in {@code target/fault-test}. */
class FaultCampaignTest {
  @Test
  void keepsThePromisesUnderFaults() throws IOException {
    Path directory = Path.of("target", "fault-test").toAbsolutePath();
    TemporaryCluster.deleteRecursively(directory);
    List<FaultKind> kinds = FaultKind.listSupportedKinds();

    List<Event> events =
        new FaultCampaign(directory, 1, kinds, 6, 1, 2, Duration.ofMinutes(20)).recordHistory();

    assertThat(HistoryChecker.findViolations(events)).isEmpty();
    assertThat(events).filteredOn(event -> event.operation() == Operation.FAULT).hasSize(12);
    assertThat(events)
        .as("an export that fails because more than two machines are lost")
        .anyMatch(
            event ->
                event.operation() == Operation.EXPORT && event.hasError(ErrorCode.UNAVAILABLE));
  }
}
