package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.ReplicaHealth;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.protocol.UploadProtocol;
import io.deltaspan.control.protocol.UploadProtocol.Chunk;
import io.deltaspan.control.term.LeaderContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the uploaded chunks of every unfinished job on f + 1 machines, from before its commit, and
 * deletes the chunks that no job needs. The catalog names only a chunk's first holders, so each
 * leader finds the copies in the nodes' listings.
 */
public final class UploadReconciler {
  /** The chunks of a job or a submission. Listings before {@code sinceNanos} may lack them. */
  private record Input(List<Chunk> chunks, long sinceNanos) {}

  /** While jobs have uploads, a node lists its chunks once per this many probe intervals. */
  private static final int PROBES_PER_LISTING = 5;

  /** Bounds the leader's heap; further chunks are left to expire. */
  private static final int MAX_RELEASED_COUNT = 50_000;

  private final LeaderContext context;
  private final Membership membership;
  private final StageDriver driver;
  private final Signal changes = new Signal();
  private final UploadInventory inventory;
  private final UploadCopier copier;
  private final long startNanos;
  private final Map<String, Input> inputsByJob = new HashMap<>();
  private final List<Input> submissions = new ArrayList<>();

  /** Chunks that have expired or whose job or client has ended; a job may still need them. */
  private final Set<String> releasedIds = new HashSet<>();

  /** Late copies of these chunks are deleted too, and no submission may name them. */
  private final Map<String, Long> deletionNanosById = new HashMap<>();

  private Map<Integer, Member> countedMembers = Map.of();
  private ReplicaHealth health = new ReplicaHealth(0, 0, 0);

  public UploadReconciler(LeaderContext context, Membership membership, StageDriver driver) {
    this.context = context;
    this.membership = membership;
    this.driver = driver;
    inventory = new UploadInventory(context, changes::notifyChange);
    copier = new UploadCopier(context, inventory, changes::notifyChange);
    startNanos = context.getNanos();
  }

  public void start() {
    context
        .tasks()
        .startLoop("uploads", changes, context.timings().probeInterval(), this::reconcileChunks);
  }

  /**
   * Runs {@code commit} once every chunk of {@code request} is on f + 1 machines. Fails with {@code
   * INPUT_LOST} if no live node can read one, and with {@code UNAVAILABLE} or {@code BUSY} if the
   * copies are not made in time.
   */
  public JobStatus commitWithCopies(JobRequest request, Supplier<JobStatus> commit) {
    Input input = new Input(driver.listUploads(request), context.getNanos());
    if (input.chunks().isEmpty()) {
      return commit.get();
    }
    synchronized (this) {
      submissions.add(input);
    }
    try {
      changes.notifyChange();
      if (!changes.waitUntil(() -> checkCopies(input), context.timings().probeTimeout())) {
        throw describeMissingCopies(input);
      }
      JobStatus job = commit.get();
      synchronized (this) {
        inputsByJob.put(job.jobId(), input);
      }
      return job;
    } finally {
      synchronized (this) {
        submissions.remove(input);
      }
    }
  }

  /** Returns the addresses of the live nodes that hold {@code chunk}. */
  public List<String> locateChunk(Chunk chunk) {
    return UploadCopier.listSourceAddresses(
        membership.getMembers().values().stream()
            .filter(member -> inventory.holdsChunk(member, chunk))
            .toList());
  }

  /** Returns whether the chunk will be deleted as soon as no job names it. */
  public synchronized boolean releaseChunk(String chunkId) {
    boolean hasCapacity = releasedIds.size() + deletionNanosById.size() < MAX_RELEASED_COUNT;
    if (hasCapacity) {
      releasedIds.add(chunkId);
    }
    return hasCapacity;
  }

  /** Returns the error about a chunk of the job that no live node has, if there is one. */
  public synchronized Optional<DeltaspanException> findLoss(String jobId) {
    updateJobs();
    Map<Chunk, List<Member>> holders = mapHolders(membership.getMembers(), startNanos);
    return Stream.ofNullable(inputsByJob.get(jobId))
        .flatMap(input -> input.chunks().stream())
        .filter(chunk -> !holders.containsKey(chunk))
        .findFirst()
        .map(UploadReconciler::createLostError);
  }

  /** Counts the chunks of unfinished jobs like parts, once for each state of the membership. */
  @SuppressWarnings("ReferenceEquality")
  public synchronized ReplicaHealth countChunks(Map<Integer, Member> members) {
    if (members != countedMembers) {
      updateJobs();
      List<Chunk> chunks = streamJobChunks().toList();
      Map<Chunk, List<Member>> holders =
          chunks.isEmpty() ? Map.of() : mapHolders(members, startNanos);
      countedMembers = members;
      health =
          new ReplicaHealth(
              chunks.stream().filter(chunk -> !isReplicated(chunk, holders)).count(),
              haveAllListed(members, startNanos)
                  ? chunks.stream().filter(chunk -> !holders.containsKey(chunk)).count()
                  : 0,
              0);
    }
    return health;
  }

  /** Returns whether a draining node may hold a chunk that too few other machines have. */
  public synchronized boolean needsNode(int nodeId) {
    updateJobs();
    Map<Integer, Member> members = membership.getMembers();
    Map<Chunk, List<Member>> holders = mapHolders(members, startNanos);
    Member node = members.get(nodeId);
    return node != null
        && streamJobChunks()
            .anyMatch(
                chunk ->
                    !isReplicated(chunk, holders)
                        && (!inventory.hasListed(node, startNanos)
                            || inventory.holdsChunk(node, chunk)));
  }

  private synchronized boolean checkCopies(Input input) {
    context.checkLeading();
    Map<Integer, Member> members = membership.getMembers();
    boolean isListed = haveAllListed(members, input.sinceNanos());
    Map<Chunk, List<Member>> holders = mapHolders(members, input.sinceNanos());
    for (Chunk chunk : input.chunks()) {
      if (deletionNanosById.containsKey(chunk.chunkId())
          || (isListed && !holders.containsKey(chunk))) {
        throw createLostError(chunk);
      }
    }
    return input.chunks().stream().allMatch(chunk -> isReplicated(chunk, holders));
  }

  private DeltaspanException describeMissingCopies(Input input) {
    Map<Chunk, List<Member>> holders = mapHolders(membership.getMembers(), input.sinceNanos());
    // A read error may be transient, so it refuses only this submission and the copy is kept.
    for (Chunk chunk : input.chunks()) {
      if (holders.containsKey(chunk) && listReadableHolders(chunk, holders).isEmpty()) {
        return new DeltaspanException(
            ErrorCode.INPUT_LOST,
            "no live node can read the uploaded chunk %s; upload the file again"
                .formatted(chunk.chunkId()));
      }
    }
    Optional<DeltaspanException> failure = copier.findLatestFailure();
    return new DeltaspanException(
        failure.filter(cause -> cause.getCode() == ErrorCode.BUSY).isPresent()
            ? ErrorCode.BUSY
            : ErrorCode.UNAVAILABLE,
        "the uploaded chunks are not yet on %d machines%s; repeat the submission"
            .formatted(
                context.catalog().getSettings().countReplicas(),
                failure.map(cause -> " (" + cause.getMessage() + ")").orElse("")));
  }

  private void reconcileChunks() {
    if (repairChunks() && !context.catalog().getSettings().suspendsCollection()) {
      // A deposed leader does not know all jobs that name a chunk.
      context.confirmLeadership();
      markUnusedChunks();
    }
    deleteMarkedChunks();
  }

  /** Returns whether some chunks may be unused. */
  private synchronized boolean repairChunks() {
    updateJobs();
    Map<Integer, Member> members = membership.getMembers();
    List<Input> inputs = streamInputs().filter(input -> !input.chunks().isEmpty()).toList();
    Duration interval =
        inputs.isEmpty() && deletionNanosById.isEmpty()
            ? context.timings().inventoryInterval()
            : context.timings().probeInterval().multipliedBy(PROBES_PER_LISTING);
    long dueNanos = context.getNanos() - interval.toNanos();
    inventory.requestListings(members, dueNanos);
    submissions.forEach(input -> inventory.requestListings(members, input.sinceNanos()));
    // A silent node delays the copies by one interval at most.
    List<Chunk> chunks =
        inputs.stream()
            .filter(
                input ->
                    input.sinceNanos() - dueNanos < 0 || haveAllListed(members, input.sinceNanos()))
            .flatMap(input -> input.chunks().stream())
            .toList();
    if (!chunks.isEmpty()) {
      copier.startCopies(chunks, mapHolders(members, startNanos), members);
    }
    releasedIds.addAll(inventory.takeExpiredIds());
    return !releasedIds.isEmpty();
  }

  private synchronized void markUnusedChunks() {
    updateJobs();
    streamInputs()
        .flatMap(input -> input.chunks().stream())
        .forEach(chunk -> releasedIds.remove(chunk.chunkId()));
    releasedIds.forEach(id -> deletionNanosById.put(id, context.getNanos()));
    releasedIds.clear();
  }

  /** After a failed call, the node lists the chunks again. */
  private synchronized void deleteMarkedChunks() {
    long oldestNanos = context.getNanos() - context.timings().blockedTimeout().toNanos();
    deletionNanosById.values().removeIf(deletionNanos -> deletionNanos - oldestNanos < 0);
    for (Member member : membership.getMembers().values()) {
      List<String> ids = inventory.takeChunkIds(member, deletionNanosById::containsKey);
      if (!ids.isEmpty()) {
        var _ =
            context
                .endpoint()
                .callProcess(
                    member.getAddress(),
                    member.getIncarnation(),
                    UploadProtocol.DELETE,
                    ids.toArray(String[]::new),
                    context.timings().probeTimeout());
      }
    }
  }

  private void updateJobs() {
    Set<String> endedIds = new HashSet<>(inputsByJob.keySet());
    for (JobEntry entry : context.catalog().listUnfinishedJobs()) {
      endedIds.remove(entry.status().jobId());
      inputsByJob.computeIfAbsent(
          entry.status().jobId(),
          _ -> new Input(driver.listUploads(entry.job().request()), startNanos));
    }
    for (String jobId : endedIds) {
      Stream.ofNullable(inputsByJob.remove(jobId))
          .flatMap(input -> input.chunks().stream())
          .forEach(chunk -> releasedIds.add(chunk.chunkId()));
    }
  }

  private Stream<Input> streamInputs() {
    return Stream.concat(inputsByJob.values().stream(), submissions.stream());
  }

  private Stream<Chunk> streamJobChunks() {
    return inputsByJob.values().stream().flatMap(input -> input.chunks().stream());
  }

  private Map<Chunk, List<Member>> mapHolders(Map<Integer, Member> members, long sinceNanos) {
    return inventory.mapHolders(members.values(), sinceNanos);
  }

  private boolean haveAllListed(Map<Integer, Member> members, long sinceNanos) {
    return members.values().stream()
        .allMatch(member -> !member.live() || inventory.hasListed(member, sinceNanos));
  }

  private boolean isReplicated(Chunk chunk, Map<Chunk, List<Member>> holders) {
    return Member.countMachines(
            listReadableHolders(chunk, holders).stream().filter(Member::isUp).toList())
        >= context.catalog().getSettings().countReplicas();
  }

  private List<Member> listReadableHolders(Chunk chunk, Map<Chunk, List<Member>> holders) {
    return holders.getOrDefault(chunk, List.of()).stream()
        .filter(member -> inventory.holdsReadableCopy(member, chunk))
        .toList();
  }

  private static DeltaspanException createLostError(Chunk chunk) {
    return new DeltaspanException(
        ErrorCode.INPUT_LOST,
        "no live node has the uploaded chunk %s of %d bytes; upload the file again"
            .formatted(chunk.chunkId(), chunk.sizeBytes()));
  }
}
