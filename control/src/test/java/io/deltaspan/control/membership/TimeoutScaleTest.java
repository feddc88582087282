package io.deltaspan.control.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.TestRequests;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.StagePlan;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeoutScaleTest {
  @Test
  void countsOnlyTheLargeStagesOfBuildsAsBuilding() {
    JobRequest load = TestRequests.createLoad("night", null);
    StagePlan plan = StagePlan.createStep(List.of());
    assertThat(runsLargeBuild(load, plan)).isTrue();
    assertThat(runsLargeBuild(load, plan.withScope(StagePlan.Scope.forTasks(new int[9600]))))
        .isTrue();
    assertThat(runsLargeBuild(load, plan.withScope(StagePlan.Scope.forTasks(new int[20]))))
        .isFalse();
    assertThat(runsLargeBuild(load, null)).isFalse();
  }

  private static boolean runsLargeBuild(JobRequest request, @Nullable StagePlan plan) {
    JobEntry.Stage stage = plan == null ? null : new JobEntry.Stage(1, plan);
    return TimeoutScale.runsLargeBuild(
        new JobEntry(JobStatus.createQueued(1, request, 0), null, null, 0, stage, 0, null, null));
  }

  @Test
  void followsTheSchedulingDelayOfAMajorityOnly() {
    assertThat(TimeoutScale.computeDelayScale(List.of())).isEqualTo(1);
    assertThat(TimeoutScale.computeDelayScale(List.of(9000L, 3L, 9000L, 240L))).isEqualTo(1);
    assertThat(TimeoutScale.computeDelayScale(List.of(9000L, 3L, 800L, 0L, 900L))).isEqualTo(4);
    assertThat(TimeoutScale.computeDelayScale(List.of(60_000L))).isEqualTo(16);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "3,2", "6,3", "1000,16"})
  void followsTheMostOversubscribedMachine(int nodesOnOneProcessor, int expectedScale) {
    List<Member> members =
        TestMembers.createUp(
            IntStream.range(1, nodesOnOneProcessor).map(index -> 10 * index).toArray());
    members.add(TestMembers.createDown(0, true));
    members.addAll(TestMembers.createUp(1, 2));
    assertThat(TimeoutScale.computeScale(members, false)).isEqualTo(expectedScale);
  }

  @ParameterizedTest
  @CsvSource({
    "64,true,1",
    "100,true,2",
    "100,false,1",
    "400,true,8",
    "400,false,2",
    "1000,true,16"
  })
  void growsWithMachineCountAndDuringBuilds(
      int machineCount, boolean isBuilding, int expectedScale) {
    List<Member> members =
        IntStream.range(0, machineCount).mapToObj(TestMembers::createOnOwnMachine).toList();
    assertThat(TimeoutScale.computeScale(members, isBuilding)).isEqualTo(expectedScale);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "19,1", "20,2", "59,3", "60,4", "3600,4"})
  void growsWithTheAgeOfACollectiveStage(int ageSeconds, int expectedScale) {
    assertThat(TimeoutScale.computeStageAgeScale(Duration.ofSeconds(ageSeconds)))
        .isEqualTo(expectedScale);
  }

  @Test
  void risesAtOnceAndFallsByOnePerInterval() {
    long intervalNanos = TimeoutScale.DECREASE_INTERVAL.toNanos();
    TimeoutScale scale = new TimeoutScale();
    assertThat(scale.approachTarget(4, 0)).isFalse();
    assertThat(scale.getScale()).isEqualTo(4);

    // The interval starts when the target was last at the current scale.
    long nowNanos = 10 * intervalNanos;
    assertThat(scale.approachTarget(4, nowNanos)).isFalse();
    for (int expectedScale = 3; expectedScale >= 2; expectedScale--) {
      assertThat(scale.approachTarget(2, nowNanos + intervalNanos)).isFalse();
      assertThat(scale.getScale()).isEqualTo(expectedScale + 1);
      nowNanos += 5 * intervalNanos;
      assertThat(scale.approachTarget(2, nowNanos)).isTrue();
      assertThat(scale.getScale()).isEqualTo(expectedScale);
    }
    assertThat(scale.approachTarget(2, nowNanos + 5 * intervalNanos)).isFalse();
    assertThat(scale.getScale()).isEqualTo(2);
    assertThat(scale.approachTarget(8, nowNanos + 5 * intervalNanos)).isFalse();
    assertThat(scale.getScale()).isEqualTo(8);
  }
}
