package io.deltaspan.server;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FileModes;
import io.deltaspan.common.FileStatus;
import io.deltaspan.common.Futures;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.PeriodicTask;
import io.deltaspan.common.SharedThreads;
import io.deltaspan.control.ControlNode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.filestore.FileLocations;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.SpillDirectory;
import io.deltaspan.jobs.JobRows;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.JobTypes;
import io.deltaspan.jobs.NodeStageDriver;
import io.deltaspan.jobs.SubmissionServices;
import io.deltaspan.jobs.backup.BackupServices;
import io.deltaspan.jobs.derive.DeriveJob;
import io.deltaspan.jobs.export.ExportJob;
import io.deltaspan.jobs.export.ServerExports;
import io.deltaspan.jobs.index.IndexJob;
import io.deltaspan.jobs.index.PlanJob;
import io.deltaspan.jobs.load.GenerateJob;
import io.deltaspan.jobs.load.LoadInputs;
import io.deltaspan.jobs.load.LoadJob;
import io.deltaspan.jobs.load.UploadService;
import io.deltaspan.jobs.mst.MstJob;
import io.deltaspan.jobs.sssp.SsspJob;
import io.deltaspan.jobs.verify.VerifyJob;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.artifact.CatalogLocator;
import io.deltaspan.query.artifact.PartCache;
import io.deltaspan.query.legacy.WideCellSurvey;
import io.deltaspan.query.lookup.DistanceQuery;
import io.deltaspan.query.result.DecodedJobCache;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.query.routes.RouteService;
import io.deltaspan.query.rows.ExportPlanner;
import io.deltaspan.query.rows.RouteCutter;
import io.deltaspan.query.rows.SnapshotExporter;
import io.deltaspan.query.rows.SplitService;
import io.deltaspan.query.snap.SnapQuery;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.server.audit.AuditLog;
import io.deltaspan.server.auth.Authenticator;
import io.deltaspan.server.http.ApiRoutes;
import io.deltaspan.server.http.ApiServer;
import io.deltaspan.server.http.AuditRoutes;
import io.deltaspan.server.http.HttpListener;
import io.deltaspan.server.http.OperationRoutes;
import io.deltaspan.server.http.ResultRoutes;
import io.deltaspan.server.http.Route;
import io.deltaspan.server.metrics.NodeMetrics;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.storage.Scrubber;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.connection.LinkFaults;
import io.deltaspan.transport.exchange.BarrierProbe;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node: wires transport, storage, the control plane, job types and the HTTP API together. */
public final class NodeServer implements AutoCloseable {
  /** Names a file of link faults to inject; for fault tests. */
  public static final String LINK_FAULTS_PROPERTY = "deltaspan.linkFaults";

  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
  private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(10);
  private static final Duration SCRUB_READ_TIMEOUT = Duration.ofSeconds(10);

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final CompletableFuture<ControlNode> controlNode = new CompletableFuture<>();
  private final CompletableFuture<JobRows> jobRows = new CompletableFuture<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

  private NodeServer() {}

  /** Marks {@code dataDirectory} as the first voter of a new cluster. Call it once per cluster. */
  public static void formatCluster(Path dataDirectory) {
    ControlNode.formatCluster(dataDirectory);
  }

  /** Takes the stopped node of {@code dataDirectory} out of its cluster, and keeps its data. */
  public static void detachNode(Path dataDirectory) throws IOException {
    if (!FileStatus.isPresent(dataDirectory.resolve(ControlNode.IDENTITY_FILE))) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "%s is not a node's data directory: it has no %s"
              .formatted(dataDirectory, ControlNode.IDENTITY_FILE));
    }
    FileModes.restrictNewFiles();
    try (var _ = DataDirectory.lockDirectory(dataDirectory)) {
      ControlNode.detachNode(dataDirectory);
    }
  }

  /** Starts a node, which joins its cluster in the background. */
  public static NodeServer start(NodeConfig config) {
    return start(config, List.of());
  }

  /** Starts a node that also runs {@code extraTypes}; all nodes of a cluster need the same. */
  static NodeServer start(NodeConfig config, List<JobType<?>> extraTypes) {
    NodeServer server = new NodeServer();
    try {
      server.startServices(config, extraTypes);
      return server;
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure instanceof DeltaspanException coded
          ? coded
          : new DeltaspanException(
              ErrorCode.INTERNAL,
              "cannot start the node at " + config.listenAddress() + ": " + failure,
              failure);
    }
  }

  /** Registers the job types. */
  private Stream<JobType<?>> createJobTypes(
      LoadInputs inputs, FileLocations locations, NodeConfig config) {

    BackupServices backups =
        new BackupServices(
            locations, config.advertisedAddress(), () -> controlNode.join().getBackupCatalog());
    return Stream.concat(
        Stream.of(
            new LoadJob(inputs),
            new DeriveJob(inputs),
            new GenerateJob(inputs),
            new IndexJob(config.dataDirectory()),
            new PlanJob(),
            new SsspJob(),
            new MstJob(),
            new VerifyJob(),
            new ExportJob(locations.exportStore(), config.advertisedAddress(), jobRows::join)),
        backups.createJobTypes());
  }

  private void startServices(NodeConfig config, List<JobType<?>> extraTypes) throws IOException {
    Path directory = config.dataDirectory();
    DataDirectory dataDirectory = closeOnShutdown(DataDirectory.open(config));
    ClusterCredentials credentials = readCredentials(config.credentialsFile());
    NodeFiles nodeFiles = NodeFiles.checkLocations(config);
    NettyEndpoint endpoint = startEndpoint(config, credentials);
    BlobStore store = new BlobStore(directory.resolve("blobs"));
    closeOnShutdown(
        new Scrubber(store, SCRUB_INTERVAL, SCRUB_READ_TIMEOUT, endpoint::getTimeoutScale));
    NodeMetrics metrics = new NodeMetrics(store);
    BlobClient blobs = new BlobClient(endpoint, store);
    MemoryPool memory = new MemoryPool(config.memoryBytes(), "tasks and reads");
    TaskExecutor executor = closeOnShutdown(new TaskExecutor(config.threadCount(), memory));
    PartCache cache = new PartCache(config.memoryBytes() * 2 / 3);
    store.setCollectionListener(
        isCollected -> {
          cache.removeArtifacts(isCollected);
          if (jobRows.isDone()) {
            jobRows.join().getPlanner().results().dropCollectedResults(isCollected);
          }
        });

    FileLocations locations = FileLocations.open(config.importLocations(), config.exportLocation());
    LoadInputs inputs =
        new LoadInputs(
            new UploadService(
                blobs,
                () -> controlNode.join().getControlPlane(),
                credentials.clusterSecret(),
                config.memoryBytes()),
            ImportDirectories.fromStores(locations.importStores())
                .excludePaths(nodeFiles::isPrivate),
            new SpillDirectory(directory),
            memory);
    CredentialsScrubber credentialsScrubber =
        new CredentialsScrubber(config.credentialsFile(), credentials);
    resources.push(
        SharedThreads.startLoop(
            new PeriodicTask("the check of the credentials", credentialsScrubber::scrubFile),
            Duration.ofSeconds(2)));
    AuditLog auditLog = closeOnShutdown(new AuditLog(directory, endpoint, config.machine()));
    ControlNode.Settings settings =
        new ControlNode.Settings(
            directory,
            config.machine(),
            config.zone(),
            toHttpAddress(config.advertisedAddress()),
            config.previousAddress(),
            config.joinAddresses(),
            config.threadCount(),
            config.processorCount(),
            config.memoryBytes(),
            config.faultTolerance());
    JobTypes types =
        new JobTypes(
            Stream.concat(createJobTypes(inputs, locations, config), extraTypes.stream()).toList());
    NodeStageDriver stageDriver =
        new NodeStageDriver(
            config.memoryBytes(), endpoint, blobs, metrics::recordWorker, cache, types, executor);
    ControlNode node =
        closeOnShutdown(
            ControlNode.start(
                settings,
                endpoint,
                store,
                blobs,
                stageDriver,
                executor,
                dataDirectory::provideSpace));
    controlNode.complete(node);

    ApiRoutes routes =
        createRoutes(config, node, endpoint, blobs, cache, executor, inputs, types, metrics);
    Authenticator authenticator =
        new Authenticator(node.getControlPlane(), credentials, credentialsScrubber::getRootToken);
    startApiServer(config, credentials, authenticator, routes, metrics, auditLog);
    LOG.info("serving at {} on machine {}", config.advertisedAddress(), config.machine());
    node.addCopyListener(
        refusal -> {
          closeResources();
          termination.completeExceptionally(refusal);
        });
    // After an exit, a supervisor would restart the node, which would take the address back.
    node.addReplacementListener(
        () -> {
          closeResources();
          LOG.error("this node was replaced and serves no requests; stop this process");
        });
  }

  private NettyEndpoint startEndpoint(NodeConfig config, ClusterCredentials credentials) {
    NettyEndpoint endpoint =
        closeOnShutdown(
            NettyEndpoint.start(
                config.listenAddress(),
                config.advertisedAddress(),
                credentials,
                config.tls(),
                config.threadCount(),
                config.timeoutScale()));
    BarrierProbe.registerHandler(endpoint);
    String linkFaults = System.getProperty(LINK_FAULTS_PROPERTY);
    if (linkFaults != null) {
      LinkFaults.watchFile(endpoint, Path.of(linkFaults));
    }
    return endpoint;
  }

  private ApiRoutes createRoutes(
      NodeConfig config,
      ControlNode node,
      NettyEndpoint endpoint,
      BlobClient blobs,
      PartCache cache,
      TaskExecutor executor,
      LoadInputs inputs,
      JobTypes types,
      NodeMetrics metrics) {
    ControlPlane control = node.getControlPlane();
    CatalogLocator locator = new CatalogLocator(control, node::getKnownNodes);
    ArtifactReader artifacts = new ArtifactReader(blobs, cache, locator);
    ScatterGather replicaNodes =
        new ScatterGather(endpoint, locator::findLiveAddresses, locator::listNodes);
    ReadResources resources = closeOnShutdown(ReadResources.create(executor, config.memoryBytes()));
    VertexResolver resolver = new VertexResolver(replicaNodes, artifacts, resources);
    WideCellSurvey survey = new WideCellSurvey(replicaNodes, artifacts, resources);
    ResultCatalog results =
        new ResultCatalog(
            control,
            endpoint,
            locator,
            artifacts,
            resolver,
            survey,
            new DecodedJobCache(config.memoryBytes()));
    metrics.observeDecodedColumns(results::getDecodedColumnCount);
    RouteService routes = new RouteService(results, resolver, replicaNodes, resources);
    ExportPlanner planner =
        new ExportPlanner(
            results,
            resolver,
            locator,
            new SplitService(results, artifacts, replicaNodes, resources),
            routes,
            new RouteCutter(results, resolver, replicaNodes, routes, resources));
    SubmissionServices services =
        new SubmissionServices(control, resolver, results, survey, inputs.imports(), artifacts);
    jobRows.complete(new JobRows(types, services, planner, resources));
    ResultRoutes resultRoutes =
        new ResultRoutes(
            new DistanceQuery(results, resolver, replicaNodes, resources, config.dataDirectory()),
            jobRows.join(),
            new ServerExports(types.getType(ExportJob.class), services),
            new SnapshotExporter(control, locator, artifacts, replicaNodes, resources, survey),
            new SnapQuery(control, artifacts, replicaNodes, resources));
    this.resources.push(
        SharedThreads.startLoop(
            new PeriodicTask(
                "the cleanup of exports", resultRoutes.serverExports()::deleteAbandonedDrafts),
            Duration.ofHours(1)));
    return new ApiRoutes(node, types, services, resultRoutes, inputs.uploads());
  }

  private void startApiServer(
      NodeConfig config,
      ClusterCredentials credentials,
      Authenticator authenticator,
      ApiRoutes routes,
      NodeMetrics metrics,
      AuditLog auditLog)
      throws IOException {
    ControlNode node = routes.node();
    URI httpAddress = URI.create("//" + toHttpAddress(config.listenAddress()));
    AuditRoutes audit = new AuditRoutes(node.getControlPlane(), authenticator, auditLog);
    List<Route> allRoutes =
        new OperationRoutes(node, authenticator, metrics)
            .extendRoutes(
                Stream.concat(routes.listRoutes().stream(), audit.listRoutes().stream()).toList());
    closeOnShutdown(
        new HttpListener(
            new InetSocketAddress(httpAddress.getHost(), httpAddress.getPort()),
            config.tls() ? credentials : null,
            HttpListener.Limits.forNode(config.threadCount(), config.memoryBytes()),
            new ApiServer(
                allRoutes,
                authenticator,
                metrics,
                node::getAffiliation,
                audit,
                config.memoryBytes())));
  }

  /** Returns the HTTP address of the node at {@code address}: the next port. */
  public static String toHttpAddress(String address) {
    int portStart = address.lastIndexOf(':') + 1;
    return address.substring(0, portStart) + (Integer.parseInt(address.substring(portStart)) + 1);
  }

  private <T extends AutoCloseable> T closeOnShutdown(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Returns after {@link #close}, or throws the leader's refusal of a copied data directory. */
  public void awaitTermination() {
    Futures.awaitResult(termination);
  }

  @Override
  public void close() {
    closeResources();
    termination.complete(true);
  }

  private synchronized void closeResources() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception failure) {
        LOG.warn("shutdown failed", failure);
      }
    }
  }

  /** An operator copies this file, and after a power loss the node cannot start without it. */
  private static ClusterCredentials readCredentials(Path file) {
    ClusterCredentials credentials = ClusterCredentials.read(file);
    try {
      DurableFiles.syncFile(file);
    } catch (IOException failure) {
      LOG.warn("cannot sync {}; it may not survive a power loss: {}", file, failure.toString());
    }
    return credentials;
  }
}
