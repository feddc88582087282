package io.deltaspan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.faults.Event.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A short campaign on real processes. Its history and logs stay in {@code target/fault-test}. */
class FaultCampaignTest {
  @ParameterizedTest
  @CsvSource({"RESTART, CLUSTER_RESTART_OLD_DISKS, 2, 2", "LOST_LOG, LOSS_DURING_MOVE, 1, 0"})
  void keepsThePromisesUnderFaults(
      FaultKind firstKind, FaultKind lastKind, int roundCount, int analystCount)
      throws IOException {
    Path directory = Path.of("target", "fault-test", firstKind.name()).toAbsolutePath();
    TemporaryCluster.deleteRecursively(directory);
    List<FaultKind> kinds =
        FaultKind.listSupportedKinds().stream()
            .filter(EnumSet.range(firstKind, lastKind)::contains)
            .toList();

    List<Event> events =
        new FaultCampaign(
                directory,
                1,
                kinds,
                6,
                analystCount,
                20_000,
                new ClusterOptions().setThreadCount(1),
                false,
                20,
                roundCount,
                Duration.ofMinutes(20))
            .recordHistory();

    assertThat(HistoryChecker.findViolations(events)).isEmpty();
    assertThat(events)
        .filteredOn(event -> event.operation() == Operation.FAULT)
        .hasSize(6 * roundCount);
    assertThat(events)
        .filteredOn(Event::hasSucceeded)
        .extracting(Event::describeKind)
        .contains("GET_PATH", "EXPORT targets", "EXPORT targets nearest", "LIST_AUDIT_EVENTS");
    assertThat(events)
        .as("an export that fails because more than two machines are lost")
        .anyMatch(
            event ->
                event.operation() == Operation.EXPORT && event.hasError(ErrorCode.UNAVAILABLE));
    if (analystCount > 0) {
      assertWorkingDayIsCovered(events);
      assertWrongRepliesAreReported(events);
    }
  }

  private static void assertWorkingDayIsCovered(List<Event> events) {
    assertThat(events)
        .filteredOn(Event::hasSucceeded)
        .extracting(Event::describeKind)
        .containsAll(
            EnumSet.range(Operation.SERVER_EXPORT, Operation.PLAN_PRUNE).stream()
                .map(Operation::name)
                .toList())
        .contains(
            "EXPORT_EDGES",
            "SNAP",
            "LOAD REFRESH",
            "SUBMIT vertices",
            "SUBMIT sources vertices inbound",
            "EXPORT targets nearest_count",
            "EXPORT sources targets sum",
            "EXPORT sources max_distance predecessors")
        .anyMatch(kind -> kind.startsWith("EXPORT pairs routes"))
        .anyMatch(kind -> kind.endsWith(" base"));
  }

  /** Changes the first reply of each kind of read, and one summary of each kind of job. */
  private static void assertWrongRepliesAreReported(List<Event> events) {
    Map<String, String> kindsByJobId = new HashMap<>();
    Map<String, Event> changedEvents = new HashMap<>();
    for (Event event : events.stream().filter(Event::hasSucceeded).toList()) {
      String kind = event.describeKind();
      if (event.operation() == Operation.SUBMIT) {
        kindsByJobId.put(event.reply().get("job_id").asText(), kind);
      } else if (event.operation() == Operation.GET_JOB) {
        kind = kindsByJobId.get(event.subject());
      }
      if (!changedEvents.containsKey(kind) && changeReply(event)) {
        changedEvents.put(kind, event);
      }
    }
    assertThat(changedEvents).hasSizeGreaterThan(20);
    assertThat(HistoryChecker.findViolations(events))
        .extracting(HistoryChecker.Violation::event)
        .containsAll(changedEvents.values());
  }

  private static boolean changeReply(Event event) {
    if (!(event.reply() instanceof ObjectNode reply)) {
      return false;
    }
    switch (event.operation()) {
      case GET_DISTANCE, GET_PATH -> reply.put("distance", reply.path("distance").asText() + "1");
      case SNAP -> reply.withObject("/points/0").put("vertex", "-1");
      case EXPORT, SERVER_EXPORT, EXPORT_FLOWS, EXPORT_EDGES ->
          reply.put("line_set_hash", reply.get("line_set_hash").asLong() + 1);
      case GET_JOB, VERIFY -> {
        if (!(reply.get("summary") instanceof ObjectNode summary)) {
          return false;
        }
        // Equal summaries share one node.
        reply.set("summary", summary.deepCopy().put("valid", false));
      }
      default -> {
        return false;
      }
    }
    return true;
  }
}
