package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.membership.Exclusions;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.control.model.Upload;
import io.deltaspan.control.placement.Inventory;
import io.deltaspan.control.placement.ReplicaView;
import io.deltaspan.control.repair.InventoryCollector;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PlacementTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses the nodes of a job's next stage. */
public final class StagePlanner {
  /**
   * The nodes of a stage.
   *
   * @param workers those of a stage of all nodes, which are also the nodes that may receive copies
   * @param records the participants, each with the number of its workers as its thread count
   * @param hasAbsentReplicaNodes whether a copy of the stage's input is on a node that is down
   * @param largerWorkerBytes the next larger budget of a worker that other workers could have, or 0
   * @param avoidsNodes whether {@code unreliable} nodes were left out
   */
  record Plan(
      WorkerAllocation workers,
      List<Member> participants,
      List<NodeRecord> records,
      WorkerAllocation.Demand demand,
      UnreliableNodes unreliable,
      boolean avoidsNodes,
      List<Member> readableNodes,
      boolean hasAbsentReplicaNodes,
      long largerWorkerBytes) {
    /** Returns this plan with the participants that {@code stage} needs. */
    Plan restrictNodes(StagePlan stage, PlacementTable table, int replicaCount) {
      StagePlan.Scope scope = stage.scope();
      List<NodeRecord> selected = workers.listRecords(demand);
      if (scope != null) {
        selected =
            stage.execution() == StagePlan.Execution.TASKS
                ? ScopeSelector.selectTaskNodes(scope, table, selected, replicaCount)
                : ScopeSelector.selectWorkers(scope, table, selected);
      }
      Map<Integer, Member> members =
          workers.participants().stream().collect(Collectors.toMap(Member::getId, each -> each));
      return new Plan(
          workers,
          selected.stream().map(record -> members.get(record.node().id())).toList(),
          selected,
          demand,
          unreliable,
          avoidsNodes,
          readableNodes,
          hasAbsentReplicaNodes,
          largerWorkerBytes);
    }
  }

  /** What a stage may read; the checkpoints are last. */
  record Inputs(@Nullable SnapshotRecord snapshot, List<ArtifactRecord> artifacts) {}

  private final Catalog catalog;
  private final Membership membership;
  private final InventoryCollector inventories;

  public StagePlanner(Catalog catalog, Membership membership, InventoryCollector inventories) {
    this.catalog = catalog;
    this.membership = membership;
    this.inventories = inventories;
  }

  Inputs getInputs(JobRecord job) {
    JobRequest request = job.request();
    SnapshotRecord snapshot = catalog.findSnapshot(request).orElse(null);
    List<Long> inputIds =
        new ArrayList<>(snapshot == null ? List.of() : catalog.listInputIds(request, snapshot));
    // A conversion is both the snapshot's and a checkpoint of the job that made it.
    job.details().checkpoints().forEach(checkpoint -> inputIds.add(checkpoint.artifactId()));
    return new Inputs(snapshot, catalog.getArtifacts(inputIds.stream().distinct().toList()));
  }

  /** Fails, with the reason, if the stage cannot run now. */
  Plan planStage(
      JobRecord job,
      Map<Integer, Member> members,
      WorkerAllocation.Demand demand,
      UnreliableNodes unreliable) {
    ReplicaView view = inventories.getView(members);
    JobRequest request = job.request();
    List<Member> usable = selectCandidates(request, members.values());
    Set<String> stuckMachines = membership.listStuckMachines();
    List<Member> candidates =
        removeUnreliable(
            request,
            removeUnreliable(request, usable, demand, unreliable::containsNode),
            demand,
            member -> stuckMachines.contains(member.entry().getMachine()));
    List<ArtifactRecord> artifacts = new ArrayList<>(getInputs(job).artifacts());
    // The leader reads the details of the input job before it opens the stage.
    long detailsId =
        request.inputJobId() == null ? 0 : catalog.getEntry(request.inputJobId()).detailsId();
    if (detailsId != 0) {
      artifacts.add(catalog.getArtifact(detailsId));
    }
    // A stage may read more than these artifacts. Nodes ask excluded ones last.
    List<Member> readableNodes = members.values().stream().filter(Member::live).toList();
    Optional<BlobId> part = findUnreadablePart(artifacts, readableNodes, view);
    if (part.isPresent()) {
      throw new DeltaspanException(
          ErrorCode.DATA_LOST,
          "part %d of artifact %d has no copy on a live node"
              .formatted(part.get().partIndex(), part.get().artifactId()));
    }
    boolean hasAbsentReplicaNodes =
        readableNodes.size() < members.size()
            && hasAbsentReplicaNodes(artifacts, getIds(readableNodes), members.keySet());
    int replicaCount = catalog.getSettings().countReplicas();
    WorkerAllocation workers =
        WorkerAllocation.select(
            request, membership.reserveLeaderTime(candidates), replicaCount, demand);
    return new Plan(
        workers,
        workers.participants(),
        workers.listRecords(demand),
        demand,
        unreliable,
        candidates.size() < usable.size(),
        readableNodes,
        hasAbsentReplicaNodes,
        workers.findLargerWorkerBytes(request, candidates, replicaCount).orElse(0L));
  }

  /** Returns whether a new stage of {@code request} would leave out {@code member}. */
  boolean isAvoidable(JobRequest request, Member member) {
    try {
      return !getIds(selectCandidates(request, membership.getMembers().values()))
          .contains(member.getId());
    } catch (DeltaspanException _) {
      return false;
    }
  }

  /** Returns whether the attempt after that of {@code plan} would leave out {@code stuckNodes}. */
  boolean canAvoidStuckNodes(JobRequest request, Plan plan, List<Member> stuckNodes) {
    UnreliableNodes unreliable = plan.unreliable().addStuckNodes(stuckNodes);
    return plan.unreliable().allowsStuckAttempt()
        && removeUnreliable(
                request, plan.workers().participants(), plan.demand(), unreliable::containsNode)
            .stream()
            .noneMatch(unreliable::containsNode);
  }

  /** Returns all {@code candidates} if the reliable ones lack the machines or the memory. */
  private List<Member> removeUnreliable(
      JobRequest request,
      List<Member> candidates,
      WorkerAllocation.Demand demand,
      Predicate<Member> isUnreliable) {
    int replicaCount = catalog.getSettings().countReplicas();
    List<Member> reliable = candidates.stream().filter(isUnreliable.negate()).toList();
    boolean suffices =
        reliable.size() < candidates.size()
            && !demand.needsAllMemory()
            && Member.countMachines(reliable) >= replicaCount
            && WorkerAllocation.computeCapacity(request, reliable, replicaCount)
                >= request.memoryBytes();
    return suffices ? reliable : candidates;
  }

  /** Returns the nodes that are up but that a stage that writes would leave out now. */
  public List<Integer> listExcludedIds(Collection<Member> members) {
    List<Member> upNodes = members.stream().filter(Member::isUp).toList();
    Set<Integer> selectedIds = getIds(excludeFaultyNodes(selectWritable(upNodes)));
    return upNodes.stream().map(Member::getId).filter(id -> !selectedIds.contains(id)).toList();
  }

  /** Fails with {@code INPUT_LOST} if no live node has a part of one of {@code uploads}. */
  void checkUploads(List<Upload> uploads) {
    ReplicaView view = inventories.getView(membership.getMembers());
    for (Upload upload : uploads) {
      // The uploads of an earlier release's job are no artifacts, and its attempt fails anyway.
      ArtifactEntry artifact = catalog.findArtifact(upload.artifactId()).orElse(null);
      for (int part = 0; artifact != null && part < artifact.blobCount(); part++) {
        int[] replicaNodeIds =
            artifact.findReplicaNodeIds(catalog.getTable(artifact.tableId()), part);
        if (view.selectSources(replicaNodeIds, artifact.id(), part).length == 0) {
          throw upload.createLostError();
        }
      }
    }
  }

  /** Returns by node id why each faulty node is so, whether or not stages can do without it. */
  public static Map<Integer, NodeFault> mapFaults(Collection<Member> members) {
    Map<Integer, NodeFault> faults = new TreeMap<>();
    for (Member member : members) {
      if (member.live() && member.getUsableBytes() == 0) {
        String detail =
            "its disk has %s free".formatted(Admission.formatMebibytes(member.disk().freeBytes()));
        faults.put(
            member.getId(), new NodeFault(NodeFault.Kind.FULL_DISK, member.getAddress(), detail));
      } else if (member.exclusion() != null) {
        faults.put(member.getId(), member.exclusion().fault());
      }
    }
    return faults;
  }

  private List<Member> selectCandidates(JobRequest request, Collection<Member> members) {
    int replicaCount = catalog.getSettings().countReplicas();
    List<Member> candidates = members.stream().filter(Member::isUp).toList();
    checkMachineCount(candidates, replicaCount, ErrorCode.UNAVAILABLE, "are up");
    if (request.kind().needsDisk() || request.kind().accessesFiles()) {
      candidates = requireWritable(candidates, replicaCount);
    }
    WorkerAllocation.Shortage shortage =
        WorkerAllocation.findShortage(request, candidates, replicaCount).orElse(null);
    if (shortage != null) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the job needs about %s of memory, and the usable nodes have %s"
              .formatted(
                  Admission.formatMebibytes(shortage.neededBytes()),
                  Admission.formatMebibytes(shortage.availableBytes())));
    }
    List<Member> selected = excludeFaultyNodes(candidates);
    return request.memoryBytes()
            <= WorkerAllocation.computeCapacity(request, selected, replicaCount)
        ? selected
        : candidates;
  }

  private List<Member> excludeFaultyNodes(List<Member> candidates) {
    return Exclusions.removeExcluded(candidates, catalog.getSettings().countReplicas());
  }

  /** Returns the members with free disk, or fails if they cannot store all copies of a blob. */
  static List<Member> requireWritable(List<Member> members, int replicaCount) {
    List<Member> writable = selectWritable(members);
    checkMachineCount(writable, replicaCount, ErrorCode.INSUFFICIENT_CAPACITY, "have free disk");
    return writable;
  }

  private static List<Member> selectWritable(List<Member> members) {
    return members.stream().filter(member -> member.getUsableBytes() > 0).toList();
  }

  private static void checkMachineCount(
      List<Member> members, int replicaCount, ErrorCode code, String condition) {
    int machineCount = Member.countMachines(members);
    if (machineCount < replicaCount) {
      throw new DeltaspanException(
          code,
          "%d machines %s, and %d copies need as many"
              .formatted(machineCount, condition, replicaCount));
    }
  }

  private static Optional<BlobId> findUnreadablePart(
      List<ArtifactRecord> artifacts, List<Member> readableNodes, ReplicaView view) {
    Set<Integer> readableIds = getIds(readableNodes);
    BitSet intactIds = new BitSet();
    readableIds.forEach(intactIds::set);
    view.listNodesWith(Inventory::missing).forEach(node -> intactIds.clear(node.node().id()));
    for (ArtifactRecord artifact : artifacts) {
      if (artifact.streamPlacements().allMatch(nodeIds -> containsAny(intactIds, nodeIds))) {
        continue;
      }
      for (int part : artifact.streamPartIds().toArray()) {
        BlobId blobId = artifact.resolveBlob(part);
        if (Arrays.stream(artifact.findReplicaNodeIds(part))
            .noneMatch(
                nodeId ->
                    readableIds.contains(nodeId)
                        && !view.isMissing(nodeId, blobId.artifactId(), blobId.partIndex()))) {
          return Optional.of(blobId);
        }
      }
    }
    return Optional.empty();
  }

  private static boolean containsAny(BitSet set, int[] nodeIds) {
    for (int nodeId : nodeIds) {
      if (set.get(nodeId)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasAbsentReplicaNodes(
      List<ArtifactRecord> artifacts, Set<Integer> readableIds, Set<Integer> memberIds) {
    BitSet absentIds = new BitSet();
    memberIds.stream().filter(id -> !readableIds.contains(id)).forEach(absentIds::set);
    return artifacts.stream()
        .flatMap(ArtifactRecord::streamPlacements)
        .anyMatch(nodeIds -> containsAny(absentIds, nodeIds));
  }

  private static Set<Integer> getIds(List<Member> members) {
    return members.stream().map(Member::getId).collect(Collectors.toSet());
  }
}
