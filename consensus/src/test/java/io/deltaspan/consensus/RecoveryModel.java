package io.deltaspan.consensus;

import static io.deltaspan.consensus.ModelState.CLUSTER_SIZE;
import static io.deltaspan.consensus.ModelState.formatMask;
import static io.deltaspan.consensus.ModelState.listIndexes;

import io.deltaspan.consensus.Configuration.VoteMove;
import io.deltaspan.consensus.ModelState.Damage;
import io.deltaspan.consensus.ModelState.Disk;
import io.deltaspan.consensus.ModelState.Log;
import io.deltaspan.consensus.ModelState.Node;
import io.deltaspan.consensus.ModelState.PendingInstall;
import io.deltaspan.consensus.ModelState.PendingSeal;
import io.deltaspan.consensus.ModelState.Role;
import io.deltaspan.consensus.RecoveryRules.Recover;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterReport.ServerStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The faults and the recovery steps of the model. Every decision is that of {@link RecoveryRules},
 * except for the one that {@code defect} removes.
 *
 * <p>The fault assumption: if no disk is rolled back, any number of voters may be absent or wiped.
 * Otherwise at most two may be absent, wiped or rolled back; or, in a recovery that no operator
 * confirms, one is rolled back, one more may be wiped, and any number are absent or moved. After a
 * false confirmation, the model only requires that the two histories stay apart.
 */
record RecoveryModel(Defect defect) {
  enum Defect {
    NONE,
    /** A restarted node reopens its log. */
    NO_GATE,
    /** The first log in the survey is the source. */
    NO_BEST_LOG,
    /** Any number of logs suffices. */
    NO_MAJORITY,
    /** A sealed server keeps running. */
    NO_STOP,
    /** A report from the time of the seal is trusted. */
    NO_SECOND_SURVEY,
    /** A promise is not stored. */
    NO_PROMISE,
    /** A majority of logs recovers without an operator. */
    NO_CONFIRMATION,
    /** A restarted process counts as one that has kept running. */
    NO_RESTART_CHECK,
    /** During a change of members, the previous ones need not be covered. */
    NO_JOINT_CHECK,
    /** An install request is accepted under any seal for its generation. */
    NO_SEAL_ID,
    /** A node joins a leader that lacks its commit. */
    NO_HISTORY_CHECK,
    /** A voter with a longer log from another address counts as a response. */
    NO_MOVED_CHECK,
    /** A member leads a term without its votes. */
    NO_VOTE_CHECK,
    /** A voter that takes no part in a recovery cannot supply its longer log. */
    NO_UNSEALED_SOURCE
  }

  /** A node restarts with its disk intact, empty, or as it was at any earlier time. */
  void restartNode(ModelState state, Consumer<ModelState> successors) {
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      Node node = state.nodes[index];
      Map<Disk, Damage> disks = new LinkedHashMap<>();
      node.backups().forEach(backup -> disks.put(backup, Damage.ROLLED_BACK));
      disks.put(Disk.EMPTY, Damage.WIPED);
      disks.put(node.disk(), node.damage());
      for (Map.Entry<Disk, Damage> disk : disks.entrySet()) {
        ModelState next = state.copyState(index + " restarts with damage " + disk.getValue());
        boolean reopens = defect == Defect.NO_GATE && !disk.getKey().logs().isEmpty();
        next.updateNode(
            index, disk.getKey(), reopens ? Role.FOLLOWER : Role.STOPPED, 0, disk.getValue());
        next.setWrittenLogCount(
            index, defect == Defect.NO_RESTART_CHECK ? disk.getKey().logs().size() : 0);
        successors.accept(next);
      }
    }
  }

  /** An intact node restarts with logs that a recovery cannot use. */
  void moveNode(ModelState state, Consumer<ModelState> successors) {
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      Disk disk = state.nodes[index].disk();
      if (state.nodes[index].damage() == Damage.NONE && !disk.logs().isEmpty()) {
        ModelState next = state.copyState(index + " moves");
        List<LogSummary> movedLogs = disk.logs().stream().map(Log::summary).toList();
        Disk moved = new Disk(List.of(), disk.promisedGeneration(), movedLogs);
        next.updateNode(index, moved, Role.STOPPED, 0, Damage.MOVED);
        successors.accept(next);
      }
    }
  }

  /** A node deletes its logs if the status of another node proves that it was removed. */
  void releaseNode(ModelState state, Consumer<ModelState> successors) {
    for (Node remote : state.nodes) {
      LogSummary log = remote.role() == Role.STOPPED ? null : remote.getLog().summary();
      for (int index = 0;
          log != null && log.committed().equals(log.last()) && index < CLUSTER_SIZE;
          index++) {
        ServerStatus status =
            new ServerStatus(log.member(), log.history(), true, log.last(), log.configuration());
        Node node = state.nodes[index];
        if (!node.disk().logs().isEmpty()
            && RecoveryRules.isRemoved(state.createReport(index), status)) {
          ModelState next = state.copyState(index + " deletes its logs");
          Disk disk = new Disk(List.of(), node.disk().promisedGeneration(), List.of());
          // A node that lags its own addition is left without a log, as after a wipe.
          boolean isVoter = (state.voterMask & (1 << index)) != 0;
          next.updateNode(index, disk, Role.STOPPED, 0, isVoter ? Damage.WIPED : Damage.NONE);
          successors.accept(next);
        }
      }
    }
  }

  /** The seal of a recovery reaches one node; {@link #recoverCluster} may continue it later. */
  void sealOneNode(ModelState state, Consumer<ModelState> successors) {
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      long generation = RecoveryRules.chooseGeneration(state.createReports(1 << index));
      ModelState next = state.copyState(index + " is sealed for " + generation);
      sealNode(next, index, generation);
      next.pendingSeal = new PendingSeal(generation, index, next.createReport(index));
      successors.accept(next);
    }
  }

  /** Seals any three or more nodes, then installs on none, on one, or on all of them. */
  void recoverCluster(ModelState state, Consumer<ModelState> successors) {
    for (int mask : listSurveys(state)) {
      long generation = RecoveryRules.chooseGeneration(state.createReports(mask));
      recoverWith(state, mask, generation, null, 0, successors);
      PendingSeal pending = state.pendingSeal;
      if (pending != null && (mask & (1 << pending.index())) != 0) {
        recoverWith(state, mask, pending.generation(), pending, 0, successors);
      }
    }
  }

  /** Like {@link #recoverCluster}, beside one stopped node that responds and accepts no seal. */
  void recoverBesideUnsealedNode(ModelState state, Consumer<ModelState> successors) {
    for (int mask : listSurveys(state)) {
      long generation = RecoveryRules.chooseGeneration(state.createReports(mask));
      for (int index : listIndexes(mask)) {
        if (state.nodes[index].role() == Role.STOPPED) {
          recoverWith(state, mask & ~(1 << index), generation, null, 1 << index, successors);
        }
      }
    }
  }

  /** An operator confirms any survey, and the generation jumps by a large or a small number. */
  void confirmFalsely(ModelState state, Consumer<ModelState> successors) {
    for (int mask = 0; mask < 1 << CLUSTER_SIZE; mask++) {
      if (Integer.bitCount(mask) == 3) {
        for (long jump : new long[] {100, 10_000}) {
          ModelState next = state.copyState("an operator confirms");
          next.mayBeForked = true;
          long generation =
              RecoveryRules.chooseGeneration(state.createReports(mask))
                  + jump
                  + 10L * next.nextMemberId++;
          recoverWith(next, mask, generation, null, 0, successors);
        }
      }
    }
  }

  /** A delayed install request arrives. */
  void deliverInstall(ModelState state, Consumer<ModelState> successors) {
    for (int index = 0; state.pendingInstall != null && index < CLUSTER_SIZE; index++) {
      installGeneration(state, 1 << index, successors);
    }
  }

  /**
   * Asserts that every survey keeps all commits. It must succeed with two failures, and without an
   * operator if there is only one, if all voters respond, or if the others have kept running.
   */
  void checkSurveys(ModelState state) {
    checkForks(state);
    if (state.mayBeForked) {
      return;
    }
    checkStalledVoter(state);
    checkMovingVote(state);
    for (int mask : listSurveys(state)) {
      List<VoterReport> reports = state.createReports(mask);
      findSource(state, reports, List.of(), mask);
      if (defect != Defect.NONE || state.countFailures(mask) > 2) {
        continue;
      }
      RecoveryRules.Decision decision = RecoveryRules.decideRecovery(reports);
      // The status counts at most four voters during a change, which is thus one more failure.
      boolean isChanging =
          RecoveryRules.streamLogs(reports)
              .anyMatch(log -> !log.configuration().previousMembers().isEmpty());
      boolean hasRestarted =
          Arrays.stream(listIndexes(mask & state.voterMask))
              .anyMatch(index -> state.nodes[index].hasRestartedSinceCommit());
      boolean hasLongerMovedLog =
          decision instanceof Recover recovery
              && !RecoveryRules.listLongerUnusableLogs(recovery.source(), reports).isEmpty();
      boolean mayWait =
          ((state.voterMask & ~mask) != 0 || hasLongerMovedLog)
              && (isChanging || (state.countFailures(mask) == 2 && hasRestarted));
      if (!(decision instanceof Recover recovery) || (recovery.needsConfirmation() && !mayWait)) {
        throw new AssertionError(
            "recovery is refused by " + formatMask(mask) + ": " + decision + state.trace);
      }
    }
  }

  /**
   * Asserts that intact voters recover by themselves beside one that only responds, and that they
   * lose no commit which it has, even if two of their disks were rolled back.
   */
  private void checkStalledVoter(ModelState state) {
    int mask = state.voterMask;
    int rolledBackCount = Integer.bitCount(mask & state.findDamaged(Damage.ROLLED_BACK));
    if ((defect != Defect.NONE && defect != Defect.NO_UNSEALED_SOURCE)
        || rolledBackCount > 2
        || state.countFailures(mask) > rolledBackCount) {
      return;
    }
    for (int index : listIndexes(mask)) {
      List<VoterReport> sealed = state.createReports(mask & ~(1 << index));
      List<VoterReport> unsealed =
          state.createReports(defect == Defect.NO_UNSEALED_SOURCE ? 0 : 1 << index);
      findSource(state, sealed, unsealed, mask);
      RecoveryRules.Decision decision = RecoveryRules.decideRecovery(sealed, unsealed);
      if (rolledBackCount == 0
          && !(decision instanceof Recover recovery && !recovery.needsConfirmation())) {
        throw new AssertionError("voter " + index + " blocks recovery: " + decision + state.trace);
      }
    }
  }

  /**
   * Asserts that the running voters recover by themselves without both holders of a moving vote and
   * any further voter, as when two machines or a zone fail.
   */
  private void checkMovingVote(ModelState state) {
    boolean hasKeptRunning =
        Arrays.stream(state.nodes)
            .allMatch(node -> node.role() != Role.STOPPED && !node.hasRestartedSinceCommit());
    VoteMove move =
        hasKeptRunning && defect == Defect.NONE
            ? RecoveryRules.findBestLog(
                    RecoveryRules.streamLogs(state.createReports(state.voterMask)))
                .orElseThrow()
                .configuration()
                .findMove()
                .orElse(null)
            : null;
    if (move == null) {
      return;
    }
    int others =
        state.voterMask & ~ModelState.computeMask(Stream.of(move.predecessor(), move.successor()));
    for (int index : listIndexes(others)) {
      RecoveryRules.Decision decision =
          RecoveryRules.decideRecovery(state.createReports(others & ~(1 << index)));
      if (!(decision instanceof Recover recovery) || recovery.needsConfirmation()) {
        throw new AssertionError("a moving vote blocks recovery: " + decision + state.trace);
      }
    }
  }

  /**
   * Asserts that no node counts one whose entries conflict with its own, so that it neither loses a
   * commit to that node nor waits for it, and that it omits no node without a fork.
   */
  private void checkForks(ModelState state) {
    List<VoterReport> reports = state.createReports((1 << CLUSTER_SIZE) - 1);
    for (int index = 0; index < CLUSTER_SIZE && defect == Defect.NONE; index++) {
      for (int otherIndex = 0; otherIndex < CLUSTER_SIZE; otherIndex++) {
        List<Log> otherLogs = state.nodes[otherIndex].disk().logs();
        boolean isForked =
            state.nodes[index].disk().logs().stream()
                .anyMatch(
                    log ->
                        otherLogs.stream()
                            .anyMatch(
                                other -> log.lacksCommitOf(other) || other.lacksCommitOf(log)));
        VoterReport other = reports.get(otherIndex);
        boolean isCounted =
            RecoveryRules.omitForkedNodes(reports.get(index), List.of(reports.get(index), other))
                .contains(other);
        if (isCounted ? isForked : !state.mayBeForked) {
          throw new AssertionError(
              "node %d %s node %d%s"
                  .formatted(
                      index, isCounted ? "counts the forked" : "omits", otherIndex, state.trace));
        }
      }
    }
  }

  private void recoverWith(
      ModelState state,
      int mask,
      long generation,
      PendingSeal pending,
      int unsealedMask,
      Consumer<ModelState> successors) {
    ModelState next = state.copyState(formatMask(mask) + " are sealed for " + generation);
    next.pendingSeal = pending == null ? state.pendingSeal : null;
    List<VoterReport> reports = new ArrayList<>();
    for (int index : listIndexes(mask)) {
      if (pending != null && index == pending.index()) {
        reports.add(
            defect == Defect.NO_SECOND_SURVEY ? pending.report() : next.createReport(index));
      } else if (sealNode(next, index, generation)) {
        reports.add(next.createReport(index));
      }
    }
    List<VoterReport> sealed = RecoveryRules.selectSealed(reports, generation);
    int sealedMask =
        sealed.stream().mapToInt(report -> 1 << Integer.parseInt(report.address())).sum();
    if (isAssumed(next, sealedMask | unsealedMask)) {
      List<VoterReport> unsealed =
          RecoveryRules.selectUnsealed(next.createReports(unsealedMask), generation);
      findSource(next, sealed, unsealed, sealedMask | unsealedMask)
          .ifPresent(
              source -> {
                LogSummary log = source.summary();
                GenerationHistory history = log.history().addFork(generation, log.last(), null, "");
                next.pendingInstall =
                    new PendingInstall(
                        new Generation(history, selectMembers(log, sealed, unsealed), ""),
                        source.entries(),
                        sealedMask);
                installGeneration(next, sealedMask, successors);
                deliverInstall(next, successors);
              });
    }
    successors.accept(next);
  }

  private static List<Member> selectMembers(
      LogSummary source, List<VoterReport> sealed, List<VoterReport> unsealed) {
    return RecoveryRules.decideRecovery(sealed, unsealed) instanceof Recover recovery
        ? recovery.members()
        : source.configuration().members();
  }

  private Optional<Log> findSource(
      ModelState state, List<VoterReport> reports, List<VoterReport> unsealed, int mask) {
    Optional<LogSummary> summary =
        defect == Defect.NO_MAJORITY
            ? RecoveryRules.findBestLog(RecoveryRules.streamLogs(reports))
            : RecoveryRules.decideRecovery(reports, unsealed) instanceof Recover recovery
                    && (!needsConfirmation(recovery, reports) || isConfirmable(state, mask))
                ? Optional.of(recovery.source())
                : Optional.empty();
    if (summary.isPresent() && defect == Defect.NO_BEST_LOG) {
      summary = RecoveryRules.streamLogs(reports).findFirst();
    }
    Optional<Log> source = summary.flatMap(chosen -> findLog(state, chosen));
    if (!state.mayBeForked
        && source.isPresent()
        && !source.get().entries().containsAll(state.committedEntries)) {
      throw new AssertionError(
          "a commit is lost: "
              + formatMask(mask)
              + " choose "
              + summary.get().last()
              + state.trace);
    }
    return source;
  }

  private static Optional<Log> findLog(ModelState state, LogSummary summary) {
    return state.nodes[Integer.parseInt(summary.member().address())].disk().logs().stream()
        .filter(log -> log.summary().equals(summary))
        .findAny();
  }

  private boolean sealNode(ModelState state, int index, long generation) {
    if (!RecoveryRules.acceptsSeal(state.createReport(index), generation)) {
      return false;
    }
    Node node = state.nodes[index];
    Disk disk =
        defect == Defect.NO_PROMISE
            ? node.disk()
            : node.disk().withLogs(node.disk().logs(), generation);
    Role role = defect == Defect.NO_STOP ? node.role() : Role.STOPPED;
    state.updateNode(index, disk, role, generation, node.damage());
    if (state.pendingInstall != null && defect != Defect.NO_SEAL_ID) {
      state.pendingInstall = state.pendingInstall.removeNode(index);
    }
    return true;
  }

  private static void installGeneration(
      ModelState state, int mask, Consumer<ModelState> successors) {
    GenerationHistory history = state.pendingInstall.generation().history();
    Configuration configuration = Configuration.of(state.pendingInstall.generation().members());
    LogPosition start = history.computeStart();
    ModelState next = state.copyState(formatMask(mask) + " install " + start.generation());
    for (int index : listIndexes(mask & state.pendingInstall.sealedMask())) {
      Optional<Member> member = configuration.findMember(ModelState.getAddress(index));
      if (member.isPresent()
          && (!next.mayBeForked || next.createReport(index).isContinuedBy(history))
          && RecoveryRules.isSealed(next.createReport(index), start.generation())) {
        LogSummary summary =
            new LogSummary(member.get(), history, start, LogPosition.ORIGIN, configuration, null);
        List<LogPosition> entries = state.pendingInstall.entries();
        Damage damage =
            entries.containsAll(state.committedEntries) ? Damage.NONE : next.nodes[index].damage();
        next.startServer(index, new Log(summary, start.term(), entries), damage);
        next.voterMask |= ModelState.computeMask(configuration.streamAllMembers());
      }
    }
    if (!Arrays.equals(next.nodes, state.nodes)) {
      successors.accept(next);
    }
  }

  /** Lists the sets of two or more responding nodes; a node that was never used adds nothing. */
  private static int[] listSurveys(ModelState state) {
    int spareMask = state.nodes[5].disk().equals(Disk.EMPTY) ? ~state.voterMask & (1 << 5) : 0;
    return IntStream.range(0, 1 << CLUSTER_SIZE)
        .filter(mask -> (mask & spareMask) == 0 && Integer.bitCount(mask) >= 2)
        .filter(mask -> isAssumed(state, mask))
        .toArray();
  }

  private boolean needsConfirmation(Recover recovery, List<VoterReport> reports) {
    return switch (defect) {
      case NO_CONFIRMATION -> false;
      case NO_MOVED_CHECK, NO_JOINT_CHECK ->
          !RecoveryRules.excludesHiddenCommit(
              reports, recovery.source().configuration().members(), false);
      default -> recovery.needsConfirmation();
    };
  }

  /** Returns whether an operator's confirmation must lose nothing. */
  private static boolean isConfirmable(ModelState state, int respondingMask) {
    return state.mayBeForked
        || state.findDamaged(Damage.ROLLED_BACK) == 0
        || state.countFailures(respondingMask) <= 2;
  }

  private static boolean isAssumed(ModelState state, int respondingMask) {
    return isConfirmable(state, respondingMask)
        || (Integer.bitCount(state.findDamaged(Damage.ROLLED_BACK)) == 1
            && Integer.bitCount(state.findDamaged(Damage.WIPED)) <= 1);
  }
}
