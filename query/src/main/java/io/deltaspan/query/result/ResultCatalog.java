package io.deltaspan.query.result;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.SingleFlight;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.protocol.NodeListCodec;
import io.deltaspan.control.protocol.PlacementPayload;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.artifact.CatalogLocator;
import io.deltaspan.query.legacy.WideCellSurvey;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.rpc.HedgedCaller;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the results of complete jobs. The node that gets a request asks the leader; the replica
 * nodes that it calls ask that node or its relays, since hundreds of them would queue at the
 * leader.
 */
public final class ResultCatalog {
  /**
   * A complete job and its snapshot.
   *
   * @param cells the snapshot's parts
   * @param names null if the vertex ids are integers
   * @param distances null for a forest
   * @param memoryBytes the estimated memory of {@code job} and {@code distances}
   */
  public record Result(
      JobRecord job,
      SnapshotRecord snapshot,
      SnapshotLayout layout,
      WeightLength weightLength,
      PartSource cells,
      VertexResolver.@Nullable NameSource names,
      @Nullable DistanceResult distances,
      long memoryBytes) {

    public DistanceResult requireDistances() {
      if (distances == null) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT,
            "job " + job.jobId() + " is a spanning tree and has no distances");
      }
      return distances;
    }

    /** Returns whether the distances lead to the sources, so that {@code cells} is reversed. */
    public boolean isInbound() {
      return distances != null && distances.getSpec().inbound();
    }

    /** Returns the metadata of the result's tables. */
    public Map<String, String> describeOrigin() {
      Map<String, String> entries = new HashMap<>();
      entries.put("deltaspan.job_id", job.jobId());
      entries.put("deltaspan.snapshot", snapshot.name());
      if (isInbound()) {
        entries.put("deltaspan.direction", "inbound");
      }
      return entries;
    }

    List<Long> listArtifactIds() {
      Stream<Long> resultIds =
          distances == null
              ? Stream.of(job.steps().getFirst().artifactId())
              : distances.listArtifactIds().stream();
      return Stream.concat(Stream.of(snapshot.load().artifactId()), resultIds).toList();
    }

    /** Returns a blob of the result, on whose replica nodes the cell's reads run. */
    public BlobId getBlobId(int cellIndex) {
      return new BlobId(job.steps().getFirst().artifactId(), cellIndex);
    }
  }

  /**
   * Names a result in a call, with the node that has checked it and can describe it.
   *
   * @param hasLargeDetails whether a replica node must read the job's blob instead of a description
   */
  public record Reference(
      String jobId, long version, String address, long memoryBytes, boolean hasLargeDetails) {}

  /** The body of a {@link PlacementPayload}; {@code nodes} are those of {@link NodeListCodec}. */
  private record Description(
      JobRecord job, SnapshotRecord snapshot, List<ArtifactRecord> artifacts, byte[] nodes) {}

  /** {@code knownDigests} are those of {@link PlacementPayload#fetchPayload}. */
  private record DescriptionQuery(Reference reference, List<String> knownDigests) {}

  private static final RpcMethod<DescriptionQuery, byte[]> DESCRIBE =
      new RpcMethod<>(
          "query.describe", RpcMethod.Codec.forJson(DescriptionQuery.class), RpcMethod.Codec.BYTES);
  private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(30);

  /** How long a relay may take for a description, before the reading node is asked too. */
  private static final Duration MIN_RELAY_DELAY = Duration.ofMillis(300);

  /**
   * A job with larger details is not sent as a {@link Description}, since the sender and the
   * receiver would each hold several copies of them.
   */
  private static final int MAX_DESCRIBED_DETAIL_BYTES = 512 << 10;

  private final ControlPlane control;
  private final JobChecker checker;
  private final RpcEndpoint endpoint;
  private final CatalogLocator locator;
  private final ArtifactReader artifacts;
  private final VertexResolver resolver;
  private final WideCellSurvey survey;
  private final LongAdder decodedColumnCount = new LongAdder();

  /** The details of a job with many sources take megabytes while they are decoded. */
  private final Semaphore decoders = new Semaphore(4, true);

  private final DecodedJobCache cache;
  private final HedgedCaller relayCaller;
  private final SingleFlight<Reference, PlacementPayload> descriptionLoads = new SingleFlight<>();

  /** Those that this node has sent, as a reading node or as a relay. */
  private final Cache<Reference, PlacementPayload> descriptions =
      Caffeine.newBuilder().maximumSize(8).expireAfterWrite(Duration.ofSeconds(10)).build();

  public ResultCatalog(
      ControlPlane control,
      RpcEndpoint endpoint,
      CatalogLocator locator,
      ArtifactReader artifacts,
      VertexResolver resolver,
      WideCellSurvey survey,
      DecodedJobCache cache) {
    this.survey = survey;
    this.cache = cache;
    this.control = control;
    checker = new JobChecker(this::checkJob);
    this.endpoint = endpoint;
    this.locator = locator;
    this.artifacts = artifacts;
    this.resolver = resolver;
    relayCaller = new HedgedCaller(endpoint, MIN_RELAY_DELAY);
    endpoint.register(
        DESCRIBE, query -> getDescription(query.reference()).encode(query.knownDigests()));
  }

  /** Returns the cache in which a caller pins a job for as long as it uses the job's result. */
  public DecodedJobCache getCache() {
    return cache;
  }

  /** Returns how often this node has decoded the distances of one source in one cell for a read. */
  public long getDecodedColumnCount() {
    return decodedColumnCount.sum();
  }

  /**
   * Returns the job's result after checking with the leader that it is complete and not deleted.
   */
  public Result openResult(String jobId) {
    return readResult(jobId, result -> result);
  }

  /** Like {@link #openResult}, but runs {@code reader} while the leader answers. */
  public <T> T readResult(String jobId, Function<Result, T> reader) {
    Result cached = findResult(jobId);
    Supplier<T> read = () -> checker.runChecked(jobId, () -> reader.apply(loadResult(jobId)));
    try {
      T value = read.get();
      if (cached == null || isCached(cached)) {
        return value;
      }
    } catch (DeltaspanException failure) {
      if (cached == null || isCached(cached)) {
        throw failure;
      }
    }
    return read.get();
  }

  private static DecodedJobCache.Key<Result> createKey(String jobId) {
    return new DecodedJobCache.Key<>(jobId, Result.class, List.of());
  }

  private @Nullable Result findResult(String jobId) {
    return cache.findValue(createKey(jobId));
  }

  private boolean isCached(Result result) {
    Result current = findResult(result.job().jobId());
    return current != null && getVersion(current) == getVersion(result);
  }

  /** A job has a second result after a restore, or if a rebuilt catalog lost its completion. */
  private void dropOtherResult(String jobId, long version) {
    Result cached = findResult(jobId);
    if (cached != null && getVersion(cached) != version) {
      dropResult(jobId);
    }
  }

  /** Not every read checks its job, whose id a restore may give to other artifacts. */
  public void dropCollectedResults(LongPredicate isCollected) {
    for (Result result : cache.listValues(Result.class)) {
      if (result.job().steps().stream()
          .mapToLong(CommittedStage::artifactId)
          .anyMatch(isCollected)) {
        dropResult(result.job().jobId());
      }
    }
  }

  private void dropResult(String jobId) {
    cache.invalidateValue(createKey(jobId));
    descriptions.asMap().keySet().removeIf(reference -> reference.jobId().equals(jobId));
  }

  private static long getVersion(Result result) {
    return result.job().status().computeResultVersion();
  }

  private void checkJob(String jobId) {
    JobStatus job = control.getJobStatus(jobId);
    dropOtherResult(jobId, job.computeResultVersion());
    JobKind kind = job.kind();
    if (kind != JobKind.SSSP && kind != JobKind.MST) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "job " + jobId + " is neither an sssp nor an mst job");
    }
    if (job.state() != JobState.COMPLETE) {
      String state = job.state().name().toLowerCase(Locale.ROOT);
      throw new DeltaspanException(
          ErrorCode.CONFLICT, "job " + jobId + " is " + state + " and has no result");
    }
  }

  /** Like {@link #openResult}, for a later part of a request; it checks only an unknown job. */
  public Result loadResult(String jobId) {
    return loadResult(jobId, DecodedJobCache.REQUEST_TIMEOUT);
  }

  public Result loadResult(String jobId, Duration timeout) {
    return cache.getOrLoad(
        createKey(jobId), timeout, reserveBytes -> fetchResult(jobId, reserveBytes));
  }

  public Reference createReference(Result result) {
    return new Reference(
        result.job().jobId(),
        getVersion(result),
        endpoint.getAddress(),
        result.memoryBytes(),
        result.job().details().countBytes() > MAX_DESCRIBED_DETAIL_BYTES);
  }

  /**
   * Starts a replica node's part of a read, and pins the job until that ends. A replica node
   * without memory for the result refuses at once, since the node that has the request can read any
   * replica itself.
   */
  public <T> CompletableFuture<T> startRead(
      Reference reference, Function<Result, CompletableFuture<T>> reader) {
    DecodedJobCache.Pin pin = cache.pinJob(reference.jobId(), Result.class);
    try {
      CompletableFuture<T> read = reader.apply(loadResult(reference));
      var _ = read.whenComplete((_, _) -> pin.close());
      return read;
    } catch (RuntimeException | Error failure) {
      pin.close();
      throw failure;
    }
  }

  private Result loadResult(Reference reference) {
    if (reference.address().equals(endpoint.getAddress())) {
      return loadResult(reference.jobId());
    }
    dropOtherResult(reference.jobId(), reference.version());
    return cache.getOrLoad(
        createKey(reference.jobId()),
        Duration.ZERO,
        reserveBytes -> {
          reserveBytes.accept(reference.memoryBytes());
          if (reference.hasLargeDetails()) {
            return fetchResult(reference.jobId(), reserveBytes);
          }
          PlacementPayload payload = fetchDescription(reference, ScatterGather.findRelayAddress());
          Description description =
              PackedJson.wrapDeflated(payload.body()).unpack(Description.class);
          locator.importPlacements(
              payload.attachTables(description.artifacts()),
              () -> NodeListCodec.decodeRecords(description.nodes()));
          return createResult(description.job(), description.snapshot());
        });
  }

  /** Asks the relay of the current call first, so that the reading node answers few others. */
  private PlacementPayload fetchDescription(Reference reference, Optional<String> relayAddress) {
    if (relayAddress.equals(Optional.of(endpoint.getAddress()))) {
      return getDescription(reference);
    }
    List<String> addresses =
        Stream.concat(relayAddress.stream(), Stream.of(reference.address())).distinct().toList();
    return PlacementPayload.fetchPayload(
        digests ->
            Futures.awaitResult(
                relayCaller.callAny(
                    addresses,
                    DESCRIBE,
                    new DescriptionQuery(reference, digests),
                    DESCRIBE_TIMEOUT)));
  }

  private PlacementPayload getDescription(Reference reference) {
    return descriptionLoads.getOrLoad(
        descriptions.asMap(),
        reference,
        () ->
            reference.address().equals(endpoint.getAddress())
                ? describeResult(reference.jobId())
                : fetchDescription(reference, Optional.empty()));
  }

  private PlacementPayload describeResult(String jobId) {
    // Bypasses the cache's shared load, which may itself be waiting for the calling node.
    Result result =
        Objects.requireNonNullElseGet(findResult(jobId), () -> fetchResult(jobId, _ -> {}));
    List<ArtifactRecord> records = locator.getArtifacts(result.listArtifactIds());
    Description description =
        new Description(
            result.job(),
            result.snapshot(),
            PlacementPayload.detachTables(records),
            NodeListCodec.encodeRecords(locator.listNodes()));
    return new PlacementPayload(
        PackedJson.pack(description).getDeflated(), PlacementPayload.collectTables(records));
  }

  private Result fetchResult(String jobId, LongConsumer reserveBytes) {
    checkJob(jobId);
    decoders.acquireUninterruptibly();
    try {
      JobRecord job = control.getJob(jobId);
      reserveBytes.accept(DecodedJobCache.estimateBytes(job));
      Result result = createResult(job, control.getSnapshot(job.request().snapshotName()));
      // Caches the placements, so that later reads call the leader only in checkJob.
      var _ = locator.getArtifacts(result.listArtifactIds());
      var _ = locator.listNodes();
      return result;
    } finally {
      decoders.release();
    }
  }

  private Result createResult(JobRecord job, SnapshotRecord snapshot) {
    if (snapshot.load().artifactId() != job.request().snapshotArtifactId()) {
      throw new DeltaspanException(ErrorCode.NOT_FOUND, "job " + job.jobId() + " was deleted");
    }
    LoadDetail load = LoadDetail.decode(snapshot);
    SnapshotLayout layout = load.layout();
    DistanceResult distances =
        job.request().kind() == JobKind.SSSP
            ? new DistanceResult(job, layout, artifacts, decodedColumnCount)
            : null;
    return new Result(
        job,
        snapshot,
        layout,
        survey.createWeightLength(snapshot.load().artifactId(), load),
        artifacts
            .openArtifact(snapshot.load().artifactId())
            .orientArcs(distances != null && distances.getSpec().inbound()),
        resolver.openNames(snapshot),
        distances,
        DecodedJobCache.estimateBytes(job));
  }

  /** If {@code read} finds blobs missing because the job was deleted, its failure says so. */
  public <T> Supplier<T> guardRead(Reference reference, Supplier<T> read) {
    return () -> {
      try {
        return read.get();
      } catch (DeltaspanException failure) {
        if (failure.getCode() == ErrorCode.DATA_LOST) {
          checkJob(reference.jobId());
        }
        throw failure;
      }
    };
  }
}
