package io.deltaspan.control;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.PackedJson;
import io.deltaspan.common.PartId;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stages whose layers share the parts of a base, on a cluster that repairs no whole group. */
class LayeredStageTest {
  /** What the build of one snapshot does. */
  private record Build(Function<StageAssignment, StagePlan> planner, int... writtenParts) {}

  private static final int CELL_COUNT = FakeStageDriver.PART_COUNT;
  private static final int LAYER_COUNT = 3;
  private static final int NODE_COUNT = 6;

  @TempDir private Path directory;
  private final Map<String, Build> builds = new ConcurrentHashMap<>();
  private final Map<String, StageAssignment> assignments = new ConcurrentHashMap<>();
  private volatile int barrierCount;
  private volatile Consumer<List<PartPlacement>> writeListener = _ -> {};
  private ControlCluster cluster;
  private ArtifactRecord base;

  @BeforeEach
  void loadBase() {
    ControlTimings usual = ControlCluster.TIMINGS;
    ControlTimings timings =
        new ControlTimings(
            usual.probeInterval(),
            usual.probeTimeout(),
            Duration.ofHours(1),
            usual.callTimeout(),
            usual.blockedTimeout(),
            usual.stallTimeout(),
            usual.maxRetryDelay(),
            usual.exclusionDuration(),
            usual.inventoryInterval(),
            usual.clock());
    cluster = ControlCluster.start(directory, NODE_COUNT, 1, timings);
    cluster.setHook(
        new FakeStageDriver.Hook() {
          @Override
          public void interceptStage(StageAssignment stage, int rank, BooleanSupplier isAborted) {
            assignments.put(stage.job().request().snapshotName(), stage);
            waitUntil("all stages run", () -> assignments.size() >= barrierCount);
          }

          @Override
          public void interceptResult(StageAssignment stage, List<PartPlacement> parts) {
            writeListener.accept(parts);
          }

          @Override
          public StagePlan planStage(StageAssignment draft) {
            return getBuild(draft).planner().apply(draft);
          }

          @Override
          public int[] listWrittenParts(StageAssignment stage) {
            return getBuild(stage).writtenParts();
          }
        });
    builds.put(
        "base",
        new Build(
            draft -> draft.plan().withLayers(Collections.nCopies(LAYER_COUNT, LayerPlan.NEW)),
            IntStream.concat(
                    IntStream.range(0, CELL_COUNT),
                    IntStream.range(0, 2 * CELL_COUNT).map(index -> PartId.pack(1, index)))
                .toArray()));
    base = getArtifact(cluster.loadSnapshot("base"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void storesThePartsOfOneIndexTogether() {
    assertThat(base.layers())
        .extracting(ArtifactRecord.Layer::partCount)
        .containsExactly(CELL_COUNT, 2 * CELL_COUNT, 0);
    assertThat(base.hasLayer(2)).isFalse();
    waitUntilDisksHoldOnly("base");
    ArtifactRecord settled = getArtifact("base");
    waitUntil(
        "no exception remains",
        () -> getArtifact("base").layers().stream().allMatch(each -> each.exceptions().isEmpty()));
    assertThat(settled.table().countParts()).isEqualTo(2 * CELL_COUNT + 1);
  }

  @Test
  void keepsOnlyThePartsOfLiveSnapshotsAlongAChain() {
    ArtifactRecord first = deriveSnapshot("first", "base", 2, 3);
    ArtifactRecord second =
        deriveSnapshot("second", "first", 3, PartId.pack(1, 2 * CELL_COUNT), PartId.pack(2, 0));
    assertThat(first.getLayer(1).artifactId()).isEqualTo(base.getLayer(1).artifactId());
    assertThat(second.listChangedParts(0, base)).containsExactly(2, 3);
    assertThat(second.listChangedParts(0, first)).containsExactly(3);
    assertThat(second.listChangedParts(1, first)).containsExactly(2 * CELL_COUNT);
    assertThat(Stream.of(1, 2, 3).map(part -> second.resolveBlob(part).artifactId()))
        .containsExactly(base.artifactId(), first.artifactId(), second.artifactId());
    assertThat(getControl().getSnapshot("second").baseId()).isEqualTo(first.artifactId());

    deleteSnapshot("base");
    waitUntilDisksHoldOnly("first", "second");
    deleteSnapshot("first");
    waitUntilDisksHoldOnly("second");
    deleteSnapshot("second");
    waitUntilDisksHoldOnly();
  }

  @Test
  void failsAStageThatLeavesAGapAndDeletesAllItsLayers() {
    builds.put("gap", new Build(LayeredStageTest::inheritLayers, 0, PartId.pack(2, 1)));
    JobRecord job = cluster.runJob(createDerivation("gap", "base", "ana", null));
    assertThat(Objects.requireNonNull(job.status().failure()).message())
        .contains("did not write part 0 of layer 2");
    waitUntilDisksHoldOnly("base");
  }

  @Test
  void restoresTheSharedCopiesOfAKilledNodeOnceBeforeItAcknowledges() {
    int cell = 1;
    int lostId = base.findReplicaNodeIds(cell)[0];
    cluster.killNode(findNodeIndex(lostId));
    for (String name : List.of("first", "second")) {
      ArtifactRecord derived = deriveSnapshot(name, "base", 0);
      assertThat(derived.listChangedParts(0, base)).containsExactly(0);
      assertThat(derived.getLayer(1).artifactId()).isEqualTo(base.getLayer(1).artifactId());
      derived.streamPartIds().forEach(part -> assertCopiesExist(derived, part));
    }
    assertThat(getArtifact("base").findReplicaNodeIds(cell)).doesNotContain(lostId);
  }

  /** Layer 0 of the base is an origin of the derived snapshot, and layer 1 is reused whole. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restoresTheManifestsThatOutliveTheBaseBeforeItAcknowledges(int layerIndex) {
    ArtifactRecord.Layer layer = base.getLayer(layerIndex);
    BlobId manifestId = new BlobId(layer.artifactId(), layer.partCount());
    int lostId = base.findReplicaNodeIds(PartId.pack(layerIndex, layer.partCount()))[0];
    cluster.killNode(findNodeIndex(lostId));
    deriveSnapshot("first", "base", 0);
    assertThat(cluster.listNodes())
        .filteredOn(node -> node.store().containsBlob(manifestId))
        .as("live nodes with manifest %s", manifestId)
        .hasSizeGreaterThanOrEqualTo(2);
    assertThat(getArtifact("base").findReplicaNodeIds(PartId.pack(layerIndex, layer.partCount())))
        .doesNotContain(lostId);
  }

  /** Directories have the name of the manifest's file on all nodes that lack it. */
  @Test
  void derivesFromABaseWhoseManifestCannotBeRestored() {
    int index = base.getLayer(0).partCount();
    String fileName = base.artifactId() + "-" + index + ".blob";
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      var _ = cluster.getDirectory(nodeIndex).resolve("blobs", fileName, "entry").toFile().mkdirs();
    }
    cluster.killNode(findNodeIndex(base.findReplicaNodeIds(index)[0]));
    ArtifactRecord derived = deriveSnapshot("first", "base", 0);
    derived.streamPartIds().forEach(part -> assertCopiesExist(derived, part));
  }

  @Test
  void doesNotCountTheCopiesOfANodeThatHasJustBeenCutOff() {
    int leaderIndex = cluster.getLeaderIndex();
    int lostId =
        base.streamPartIds()
            .flatMap(part -> Arrays.stream(base.findReplicaNodeIds(part)))
            .filter(id -> findNodeIndex(id) != leaderIndex && findNodeIndex(id) != NODE_COUNT - 1)
            .findFirst()
            .orElseThrow();
    int home =
        IntStream.range(0, CELL_COUNT)
            .filter(cell -> base.findReplicaNodeIds(cell)[0] != lostId)
            .findFirst()
            .orElseThrow();
    builds.put("narrow", new Build(draft -> narrowStage(draft, home), home));
    cluster.isolateNode(findNodeIndex(lostId));
    assertComplete(cluster.runJob(createDerivation("narrow", "base", FakeTasks.USER + "-", null)));
    ArtifactRecord derived = getArtifact("narrow");
    assertThat(derived.streamPartIds().flatMap(id -> Arrays.stream(derived.findReplicaNodeIds(id))))
        .doesNotContain(lostId);
  }

  /** The node takes no part in the stage, so its loss does not abort the attempt. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoresAWrittenCopyThatIsLostBeforeTheCommit(boolean isKilled) {
    int leaderIndex = cluster.getLeaderIndex();
    int cell =
        IntStream.range(0, CELL_COUNT)
            .filter(each -> findNodeIndex(base.table().findReplicaNodeIds(each)[1]) != leaderIndex)
            .findFirst()
            .orElseThrow();
    int lostId = base.table().findReplicaNodeIds(cell)[1];
    int lostIndex = findNodeIndex(lostId);
    builds.put("narrow", new Build(draft -> narrowStage(draft, cell), cell));
    writeListener =
        _ -> {
          writeListener = _ -> {};
          if (isKilled) {
            cluster.killNode(lostIndex);
          } else {
            cluster.isolateNode(lostIndex);
          }
        };
    ControlPlane leader = cluster.getNode(leaderIndex).control().getControlPlane();
    JobRecord job =
        leader.submitJob(createDerivation("narrow", "base", FakeTasks.USER + "-", null));
    assertComplete(leader.awaitJob(job.jobId(), ControlCluster.TIMEOUT));
    ArtifactRecord derived =
        leader.getArtifacts(List.of(leader.getSnapshot("narrow").load().artifactId())).getFirst();
    assertThat(derived.findReplicaNodeIds(cell)).as("written part").doesNotContain(lostId);
    assertThat(derived.findReplicaNodeIds(CELL_COUNT)).as("manifest").doesNotContain(lostId);
    derived.streamPartIds().forEach(part -> assertCopiesExist(derived, part));
  }

  @Test
  void runsStagesWithAScopeSideBySideOnTheirHomeNodes() {
    barrierCount = 1 + CELL_COUNT;
    List<JobRecord> jobs =
        IntStream.range(0, CELL_COUNT)
            .mapToObj(
                cell -> {
                  builds.put("cell" + cell, new Build(draft -> narrowStage(draft, cell), cell));
                  return getControl()
                      .submitJob(
                          createDerivation("cell" + cell, "base", FakeTasks.USER + cell, null));
                })
            .toList();
    for (int cell = 0; cell < CELL_COUNT; cell++) {
      assertComplete(cluster.awaitJob(jobs.get(cell)));
      StageAssignment stage = Objects.requireNonNull(assignments.get("cell" + cell));
      assertThat(stage.participants())
          .extracting(record -> record.node().id())
          .containsExactly(stage.findOutputTable().findReplicaNodeIds(cell)[0]);
      assertCopiesExist(getArtifact("cell" + cell), cell);
    }
  }

  @Test
  void runsTasksThatWriteSeveralLayersOnTheNodesOfTheirScope() {
    Set<Integer> participantCounts = ConcurrentHashMap.newKeySet();
    cluster.setTaskHook(
        new FakeTasks.Hook() {
          @Override
          public void interceptTask(
              StageAssignment stage, int node, int task, TaskContext context) {
            participantCounts.add(stage.participants().size());
          }

          @Override
          public int getOutputPart(int task) {
            return task == 0 ? 1 : PartId.pack(2, task - 1);
          }
        });
    builds.put(
        "tasks",
        new Build(
            draft ->
                new StagePlan(
                        StagePlan.Execution.TASKS,
                        StagePlan.Output.RESULT,
                        draft.plan().inputIds(),
                        PackedJson.EMPTY_OBJECT)
                    .withLayers(inheritLayers(draft).layers())
                    .withScope(StagePlan.Scope.forTasks(new int[] {1}))));
    JobRecord job = cluster.runJob(createDerivation("tasks", "base", FakeTasks.USER, null));
    assertThat(job.steps().getFirst().output().unpack(Long.class)).isEqualTo(FakeTasks.TOTAL);
    assertThat(participantCounts).containsExactly(3);
    assertThat(getArtifact("tasks").listChangedParts(0, base)).containsExactly(1);
    assertThat(getArtifact("tasks").getLayer(2).partCount()).isEqualTo(FakeTasks.TASK_COUNT - 1);
    waitUntilDisksHoldOnly("base", "tasks");
  }

  @Test
  void attachesAConversionToTheBaseAndReindexesIt() {
    Function<StageAssignment, StagePlan> planner =
        draft -> {
          if (draft.job().request().kind().buildsIndex()) {
            return draft.plan();
          }
          StagePlan plan =
              draft.plan().withLayers(LayerPlan.inheritLayers(draft.artifacts().getLast(), 2));
          return draft.artifacts().size() > 1
              ? plan
              : new StagePlan(
                      plan.execution(),
                      StagePlan.Output.CONVERSION,
                      plan.inputIds(),
                      plan.parameters())
                  .withLayers(plan.layers());
        };
    Stream.of("base", "first", "second").forEach(name -> builds.put(name, new Build(planner, 0)));
    for (String name : List.of("first", "second")) {
      assertComplete(
          cluster.runJob(createDerivation(name, "base", "ana", TestRequests.createIndexBuild())));
    }
    long conversionId =
        Objects.requireNonNull(getControl().getSnapshot("base").conversion()).artifactId();
    assertThat(getControl().getArtifacts(List.of(conversionId)).getFirst().resolveBlob(0))
        .isEqualTo(new BlobId(conversionId, 0));
    waitUntil(
        "all snapshots have an index",
        () ->
            Stream.of("base", "first", "second")
                .allMatch(name -> getControl().getSnapshot(name).index() != null));
    Stream.of("base", "first", "second").forEach(this::deleteSnapshot);
    waitUntilDisksHoldOnly();
  }

  @Test
  void buildsTheIndexOfADerivedSnapshotAfterThatOfItsBase() {
    Set<Long> baseIndexInputs = ConcurrentHashMap.newKeySet();
    Function<StageAssignment, StagePlan> planner =
        draft -> {
          if (draft.job().request().kind().createsSnapshot()) {
            return narrowStage(draft, 0);
          }
          if (draft.job().request().snapshotName().equals("first")) {
            waitUntil("the second snapshot's build waits", () -> isWaitingForIndex("second"));
          } else {
            baseIndexInputs.addAll(draft.plan().inputIds());
          }
          return draft.plan();
        };
    for (List<String> names : List.of(List.of("first", "base"), List.of("second", "first"))) {
      builds.put(names.getFirst(), new Build(planner, 0));
      JobRequest followUp = TestRequests.createIndexBuild();
      assertComplete(
          cluster.runJob(
              createDerivation(names.getFirst(), names.getLast(), FakeTasks.USER, followUp)));
    }
    waitUntil("the index is built", () -> getControl().getSnapshot("second").index() != null);
    SnapshotRecord first = getControl().getSnapshot("first");
    assertThat(baseIndexInputs)
        .contains(first.load().artifactId(), Objects.requireNonNull(first.index()).artifactId());
  }

  private boolean isWaitingForIndex(String name) {
    if (getControl().findSnapshotId(name).isEmpty()) {
      return false;
    }
    String jobId = Objects.requireNonNull(getControl().getSnapshot(name).indexJobId());
    JobRecord.Progress progress = getControl().getJob(jobId).status().progress();
    return progress != null && progress.phase().contains("the index of snapshot first");
  }

  private static StagePlan inheritLayers(StageAssignment draft) {
    return draft
        .plan()
        .withLayers(LayerPlan.inheritLayers(draft.artifacts().getFirst(), LAYER_COUNT));
  }

  private static StagePlan narrowStage(StageAssignment draft, int cell) {
    return inheritLayers(draft).withScope(new StagePlan.Scope(new int[] {cell}, 1, 1));
  }

  private ArtifactRecord deriveSnapshot(String name, String baseName, int... writtenParts) {
    builds.put(name, new Build(LayeredStageTest::inheritLayers, writtenParts));
    assertComplete(cluster.runJob(createDerivation(name, baseName, "ana", null)));
    return getArtifact(name);
  }

  private JobRequest createDerivation(
      String name, String baseName, String user, @Nullable JobRequest followUp) {
    return new JobRequest(
        JobKind.LOAD,
        user,
        UUID.randomUUID().toString(),
        0,
        name,
        getControl().getSnapshot(baseName).load().artifactId(),
        null,
        followUp,
        false,
        false,
        0,
        0,
        PackedJson.pack(1));
  }

  private static void assertComplete(JobRecord job) {
    assertThat(job.state()).as("%s", job.status().failure()).isEqualTo(JobState.COMPLETE);
  }

  private void assertCopiesExist(ArtifactRecord artifact, int partId) {
    assertThat(artifact.findReplicaNodeIds(partId)).hasSize(2).doesNotHaveDuplicates();
    for (int nodeId : artifact.findReplicaNodeIds(partId)) {
      assertThat(cluster.getNode(findNodeIndex(nodeId)).store().listBlobs())
          .contains(artifact.resolveBlob(partId));
    }
  }

  /** Also allows the manifests of the layers that store a part, and the details of jobs. */
  private void waitUntilDisksHoldOnly(String... names) {
    waitUntil(
        "the disks hold the parts of " + List.of(names),
        () -> {
          Set<BlobId> expected = new HashSet<>();
          Set<Long> layerIds = new HashSet<>();
          for (String name : names) {
            ArtifactRecord artifact = getArtifact(name);
            artifact.streamPartIds().forEach(part -> expected.add(artifact.resolveBlob(part)));
            artifact.layers().forEach(layer -> layerIds.add(layer.artifactId()));
          }
          expected.forEach(blob -> layerIds.add(blob.artifactId()));
          layerIds.remove(0L);
          List<BlobId> stored =
              cluster.listNodes().stream()
                  .flatMap(node -> node.store().listBlobs().stream())
                  .toList();
          long detailsCount = getControl().getTotals().jobCounts().get(JobState.COMPLETE);
          return expected.stream().allMatch(blob -> Collections.frequency(stored, blob) == 2)
              && stored.size() == 2 * (expected.size() + layerIds.size() + detailsCount);
        });
  }

  private int findNodeIndex(int nodeId) {
    return IntStream.range(0, NODE_COUNT)
        .filter(index -> cluster.getNode(index) != null)
        .filter(index -> cluster.getNode(index).control().getNodeId() == nodeId)
        .findAny()
        .orElseThrow();
  }

  private void deleteSnapshot(String name) {
    getControl().deleteSnapshot(name, getArtifact(name).artifactId());
  }

  private Build getBuild(StageAssignment stage) {
    return Objects.requireNonNull(builds.get(stage.job().request().snapshotName()));
  }

  private ArtifactRecord getArtifact(String name) {
    return getArtifact(getControl().getSnapshot(name));
  }

  private ArtifactRecord getArtifact(SnapshotRecord snapshot) {
    return getControl().getArtifacts(List.of(snapshot.load().artifactId())).getFirst();
  }

  private ControlPlane getControl() {
    return cluster.getControlPlane();
  }
}
