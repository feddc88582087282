package io.deltaspan.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.consensus.RecoveryModel.Defect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks {@link RecoveryRules} in a model. A schedule is a string of step kinds, and the search
 * visits every outcome of every subsequence of it. Random walks cover longer executions. {@code
 * -Dmodel.schedule} and {@code -Dmodel.walkCount} select a larger search.
 */
final class RecoveryModelTest {
  /**
   * Append, elect, change members, restart, delete, seal one node, recover, install. F confirms
   * falsely, V moves a disk, U recovers beside an unsealed node, and T usurps a term.
   */
  private static final String STEP_KINDS = "AEMRDSCI";

  static Stream<String> listSchedules() {
    return Stream.of(
        System.getProperty("model.schedule", "ARR,MR,AC,CR,AF,ARVV,ARU,EAT").split(",", -1));
  }

  @ParameterizedTest
  @MethodSource("listSchedules")
  void noScheduleLosesCommitOrRefusesRecovery(String schedule) {
    int stateCount = exploreSchedule(new RecoveryModel(Defect.NONE), schedule, _ -> true);
    System.out.printf("schedule %s: %d states%n", schedule, stateCount);
    assertThat(stateCount).isGreaterThan(100);
  }

  @ParameterizedTest
  @CsvSource({
    "NO_GATE, ARE",
    "NO_BEST_LOG, A",
    "NO_MAJORITY, A",
    "NO_STOP, CA",
    "NO_CONFIRMATION, AR",
    "NO_RESTART_CHECK, AR",
    "NO_MOVED_CHECK, ARVV",
    "NO_VOTE_CHECK, AAT",
    "NO_UNSEALED_SOURCE, ARR"
  })
  void searchFindsTheLossWhenRuleIsRemoved(Defect defect, String schedule) {
    assertThatThrownBy(() -> exploreSchedule(new RecoveryModel(defect), schedule, _ -> true))
        .isInstanceOf(AssertionError.class)
        .hasMessageStartingWith("a commit is lost");
  }

  /** The full search takes minutes to find these executions, so it follows only their steps. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NO_SECOND_SURVEY | SMEC | 1 is sealed for 2;0 gives a new id to 1;joint;commit on [0, 2, 3];[0, 1, 2] elect 0;commit on [0, 1, 2];[1, 3, 4] are sealed for 2
          NO_PROMISE | CCCE | [0, 1, 2] are sealed for 2;[0] install 2;[0, 1, 2] are sealed for 3;[0] install 3;[1, 2, 3] are sealed for 2;[1, 2, 3] install 2;[1, 2, 3] elect 1;commit on [1, 2, 3]
          NO_SEAL_ID | CERSI | [0, 1, 2] are sealed for 2;[0, 1, 2] install 2;[0, 1, 2] elect 0;commit on [0, 1, 2];2 restarts with damage ROLLED_BACK;2 is sealed for 2;[2] install 2
          NO_JOINT_CHECK | MER | 0 gives a new id to 5;joint;[1, 2, 3] elect 1;commit on [0, 1, 2];0 restarts with damage ROLLED_BACK
          NO_HISTORY_CHECK | ARFEM | 0 appends;commit on [0, 1, 2];2 restarts with damage ROLLED_BACK;an operator confirms;[2, 3, 4] are sealed for 102;[2, 3, 4] install 102;[2, 3, 4] elect 2;commit on [2, 3, 4];2 gives a new id to 0
          """)
  void executionLosesCommitOnlyWhenRuleIsRemoved(Defect defect, String schedule, String steps) {
    Predicate<ModelState> filter =
        state -> ("\n" + steps.replace(';', '\n')).startsWith(state.trace);
    exploreSchedule(new RecoveryModel(Defect.NONE), schedule, filter);
    assertThatThrownBy(() -> exploreSchedule(new RecoveryModel(defect), schedule, filter))
        .isInstanceOf(AssertionError.class)
        .hasMessageStartingWith("a commit is lost");
  }

  /** The generation has five members, and the old disk is the only one of its three in a survey. */
  @Test
  void oldDiskHidesNoCommitOfAGenerationThatCompletedAMove() {
    String steps =
        "\n0 moves the vote of 4 to 5\njoint\ncommit on [0, 1, 2, 3, 4, 5]\ncommit on [0, 1, 2, 3, 4, 5]"
            + "\n[0, 1, 2] are sealed for 2\n[0, 1, 2] install 2\n[0, 1, 2] elect 0"
            + "\ncommit on [0, 1, 2]\n2 restarts with damage ROLLED_BACK";
    Set<String> traces = new HashSet<>();
    exploreSchedule(
        new RecoveryModel(Defect.NONE),
        "MCER",
        state -> {
          traces.add(state.trace);
          return steps.startsWith(state.trace);
        });
    assertThat(traces).contains(steps);
  }

  @ParameterizedTest
  @ValueSource(strings = {STEP_KINDS, STEP_KINDS + "AEMRF", STEP_KINDS + "AEMVUT"})
  void noRandomWalkLosesCommitOrRefusesRecovery(String stepKinds) {
    RecoveryModel model = new RecoveryModel(Defect.NONE);
    LongAdder commitCount = new LongAdder();
    IntStream.range(0, Integer.getInteger("model.walkCount", 300))
        .parallel()
        .forEach(
            seed -> commitCount.add(walkRandomly(model, stepKinds, new SplittableRandom(seed))));
    System.out.printf("random walks: %d commits%n", commitCount.sum());
    assertThat(commitCount.sum()).isGreaterThan(300);
  }

  private static int walkRandomly(RecoveryModel model, String stepKinds, SplittableRandom random) {
    ModelState state = new ModelState();
    for (int step = 0; step < 60; step++) {
      List<ModelState> successors = new ArrayList<>();
      takeStep(model, stepKinds.charAt(random.nextInt(stepKinds.length())), state, successors::add);
      if (!successors.isEmpty()) {
        state = successors.get(random.nextInt(successors.size()));
        model.checkSurveys(state);
      }
    }
    return state.committedEntries.size();
  }

  private static int exploreSchedule(
      RecoveryModel model, String schedule, Predicate<ModelState> filter) {
    Map<List<Object>, Integer> remainingStepCounts = new HashMap<>();
    exploreState(model, new ModelState(), schedule, filter, remainingStepCounts);
    return remainingStepCounts.size();
  }

  /** Searches depth first, and revisits a state only with more of the schedule remaining. */
  private static void exploreState(
      RecoveryModel model,
      ModelState state,
      String schedule,
      Predicate<ModelState> filter,
      Map<List<Object>, Integer> remainingStepCounts) {
    if (!filter.test(state)) {
      return;
    }
    List<Object> key = state.createKey();
    Integer explored = remainingStepCounts.get(key);
    if (explored == null) {
      model.checkSurveys(state);
    } else if (explored >= schedule.length()) {
      return;
    }
    remainingStepCounts.put(key, schedule.length());
    for (int index = 0; index < schedule.length(); index++) {
      String remaining = schedule.substring(index + 1);
      takeStep(
          model,
          schedule.charAt(index),
          state,
          next -> exploreState(model, next, remaining, filter, remainingStepCounts));
    }
  }

  private static void takeStep(
      RecoveryModel model, int kind, ModelState state, Consumer<ModelState> successors) {
    switch (kind) {
      case 'A' -> RaftModel.appendCommand(state, successors);
      case 'E' -> RaftModel.electLeader(state, successors);
      case 'M' ->
          RaftModel.changeMembers(state, model.defect() != Defect.NO_HISTORY_CHECK, successors);
      case 'R' -> model.restartNode(state, successors);
      case 'D' -> model.releaseNode(state, successors);
      case 'S' -> model.sealOneNode(state, successors);
      case 'C' -> model.recoverCluster(state, successors);
      case 'V' -> model.moveNode(state, successors);
      case 'U' -> model.recoverBesideUnsealedNode(state, successors);
      case 'T' -> RaftModel.usurpTerm(state, model.defect() != Defect.NO_VOTE_CHECK, successors);
      case 'F' -> model.confirmFalsely(state, successors);
      case 'I' -> model.deliverInstall(state, successors);
      default -> throw new IllegalArgumentException("unknown step kind " + (char) kind);
    }
  }
}
