package io.deltaspan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.faults.Event.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A short campaign on real processes. Its history and logs stay in {@code target/fault-test}. */
class FaultCampaignTest {
  @ParameterizedTest
  @CsvSource({"RESTART, CLUSTER_RESTART_OLD_DISKS, 2", "LOST_LOG, LOSS_DURING_MOVE, 1"})
  void keepsThePromisesUnderFaults(FaultKind firstKind, FaultKind lastKind, int roundCount)
      throws IOException {
    Path directory = Path.of("target", "fault-test", firstKind.name()).toAbsolutePath();
    TemporaryCluster.deleteRecursively(directory);
    List<FaultKind> kinds =
        FaultKind.listSupportedKinds().stream()
            .filter(EnumSet.range(firstKind, lastKind)::contains)
            .toList();

    List<Event> events =
        new FaultCampaign(directory, 1, kinds, 6, 1, 20, roundCount, Duration.ofMinutes(20))
            .recordHistory();

    assertThat(HistoryChecker.findViolations(events)).isEmpty();
    assertThat(events)
        .filteredOn(event -> event.operation() == Operation.FAULT)
        .hasSize(6 * roundCount);
    assertThat(events)
        .filteredOn(Event::hasSucceeded)
        .extracting(Event::operation)
        .contains(Operation.GET_PATH, Operation.EXPORT_TABLE, Operation.EXPORT_NEAREST);
    assertThat(events)
        .as("an export that fails because more than two machines are lost")
        .anyMatch(
            event ->
                event.operation() == Operation.EXPORT && event.hasError(ErrorCode.UNAVAILABLE));
  }
}
