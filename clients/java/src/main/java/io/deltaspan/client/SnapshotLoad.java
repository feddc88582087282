package io.deltaspan.client;

import io.deltaspan.api.Change;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.JobQuery;
import io.deltaspan.api.LoadComparison;
import io.deltaspan.api.LoadPreview;
import io.deltaspan.api.LoadPreviewRequest;
import io.deltaspan.api.LoadPreviewRequest.Excerpt;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.ContentDigest;
import io.deltaspan.tables.FileVersion;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One load of local or imported files. It keeps the copies of pipes until it is closed. */
public final class SnapshotLoad implements AutoCloseable {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final int MAX_SMALL_CHANGE_BYTES = 32 << 10;

  /** The files of a load, or those of one change of a derivation. */
  record InputPaths(@Nullable Change change, List<Path> paths) {}

  private final DeltaspanClient client;
  private final FailoverTransport transport;
  private final List<InputPaths> paths;
  private final boolean isServerSide;
  private final LoadOptions options;
  private final ProgressListener listener;
  private final List<InputSource> inputs = new ArrayList<>();

  /** The change of each of {@link #inputs}. */
  private final List<@Nullable Change> changes = new ArrayList<>();

  /** The base that had its name when the derivation began. */
  private @Nullable Long baseId;

  private @Nullable Long snapshotId;

  SnapshotLoad(
      DeltaspanClient client,
      FailoverTransport transport,
      List<InputPaths> paths,
      boolean isServerSide,
      LoadOptions options,
      ProgressListener listener) {
    this.client = client;
    this.transport = transport;
    this.paths = paths;
    this.isServerSide = isServerSide;
    this.options = options;
    this.listener = listener;
  }

  /** Returns the complete load job. Input whose copies are all lost is uploaded again. */
  public Job createSnapshot() {
    if (isServerSide) {
      resolveBase();
      return awaitLoad(submitLoad(listImports()));
    }
    // Saves an upload that the submission would refuse.
    if (client.hasSnapshot(options.name())) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT, "snapshot '" + options.name() + "' already exists");
    }
    resolveBase();
    for (int attempt = 1; ; attempt++) {
      ChunkUploader uploader = new ChunkUploader(transport);
      try {
        List<LoadRequest.InputFile> files =
            uploader.uploadFiles(openInputs(), listServingAddresses(), listener);
        requireUnchangedInputs();
        Job job =
            submitLoad(
                IntStream.range(0, files.size())
                    .mapToObj(index -> files.get(index).withChange(changes.get(index)))
                    .toList());
        uploader.keepChunks();
        return awaitLoad(job);
      } catch (DeltaspanException failure) {
        uploader.releaseChunks(failure);
        if (failure.getCode() != ErrorCode.INPUT_LOST || attempt == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
      } finally {
        uploader.keepChunks();
      }
    }
  }

  /**
   * Returns whether it created the snapshot. One that exists, or is being loaded, must have the
   * same user, options and content; otherwise this throws CONFLICT.
   */
  public boolean createIfAbsent(boolean allowMissingFingerprint) {
    if (!awaitEarlierLoad()) {
      try {
        createSnapshot();
        return true;
      } catch (DeltaspanException failure) {
        // A concurrent load may have bound the name.
        if (failure.getCode() != ErrorCode.CONFLICT || !awaitEarlierLoad()) {
          throw failure;
        }
      }
    }
    LoadComparison comparison =
        new LoadComparison(
            createRequest(isServerSide ? listImports() : listChanges()),
            isServerSide ? null : ContentDigest.digestFiles(openInputs()),
            allowMissingFingerprint);
    snapshotId = client.compareLoad(comparison).snapshotId();
    return false;
  }

  /**
   * Returns how the load would read the start of its files. Sends only that, and stores nothing.
   */
  public LoadPreview previewInput() {
    if (isServerSide) {
      return client.previewLoad(new LoadPreviewRequest(createRequest(listImports()), null));
    }
    List<Excerpt> excerpts =
        IntStream.range(0, openInputs().size())
            .mapToObj(
                index ->
                    new Excerpt(
                        inputs.get(index).getName(),
                        inputs.get(index).getSizeBytes(),
                        new ArrayList<>(),
                        changes.get(index)))
            .toList();
    while (true) {
      LoadPreview preview =
          client.previewLoad(new LoadPreviewRequest(createRequest(List.of()), excerpts));
      LoadPreview.MissingRange range = preview.missingRange();
      if (range == null) {
        return preview;
      }
      byte[] bytes = inputs.get(range.excerptIndex()).readRange(range.offset(), range.sizeBytes());
      Objects.requireNonNull(excerpts.get(range.excerptIndex()).ranges())
          .add(
              new LoadPreviewRequest.Range(
                  range.offset(), Base64.getEncoder().encodeToString(bytes)));
    }
  }

  /** Returns the snapshot that this load has created or accepted, and never a later one. */
  public Snapshot getSnapshot() {
    return client.getSnapshot(options.name(), Objects.requireNonNull(snapshotId));
  }

  private void resolveBase() {
    String base = options.request().base();
    if (base != null) {
      baseId = client.getSnapshot(base).snapshotId();
    }
  }

  private LoadRequest createRequest(List<LoadRequest.InputFile> files) {
    return options.createRequest(files).withField("base_id", baseId);
  }

  /** Returns a file without content for each change of a derivation. */
  private List<LoadRequest.InputFile> listChanges() {
    var _ = openInputs();
    return changes.stream()
        .filter(Objects::nonNull)
        .map(change -> new LoadRequest.InputFile("upload", null, null, change))
        .toList();
  }

  /** Returns whether the snapshot then exists. */
  private boolean awaitEarlierLoad() {
    // At most one load of a name is unfinished, and it is the latest.
    for (Job job :
        client.streamJobs(new JobQuery(null, "load", options.name(), null, null, 1)).toList()) {
      if (!job.hasFinished()) {
        client.awaitJob(job.jobId(), listener);
      }
    }
    return client.hasSnapshot(options.name());
  }

  private Job submitLoad(List<LoadRequest.InputFile> files) {
    return client.submitLoad(createRequest(files));
  }

  private Job awaitLoad(Job submitted) {
    Job job = client.awaitCompletion(submitted, listener);
    snapshotId = job.snapshotId();
    return job;
  }

  /** A {@link Path} has lost one slash of {@code s3://}. */
  private List<LoadRequest.InputFile> listImports() {
    return paths.stream()
        .flatMap(
            group ->
                group.paths().stream()
                    .map(
                        path ->
                            new LoadRequest.InputFile(
                                path.toString().replaceFirst("^s3:/", "s3://"),
                                null,
                                null,
                                group.change())))
        .toList();
  }

  private List<InputSource> openInputs() {
    if (inputs.isEmpty()) {
      for (InputPaths group : paths) {
        for (Path path : InputSource.expandDirectories(group.paths(), options.request())) {
          inputs.add(InputSource.open(path));
          changes.add(group.change());
        }
      }
    }
    return inputs;
  }

  /** A part that changed after it was read shows that the others may be of either version. */
  private void requireUnchangedInputs() {
    inputs.forEach(InputSource::requireUnchanged);
    List<String> names = inputs.stream().map(InputSource::getName).toList();
    if (!paths.stream()
        .flatMap(group -> InputSource.expandDirectories(group.paths(), options.request()).stream())
        .map(InputSource::formatName)
        .toList()
        .equals(names)) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "cannot read the input: " + FileVersion.LISTING_CHANGE_MESSAGE);
    }
  }

  /** Returns none for a small change, which any node takes sooner than it lists a large cluster. */
  private List<String> listServingAddresses() {
    if (baseId != null
        && openInputs().stream().mapToLong(InputSource::getSizeBytes).sum()
            <= MAX_SMALL_CHANGE_BYTES) {
      return List.of();
    }
    return client.getClusterStatus().nodes().stream()
        .filter(node -> node.state().equals("up"))
        .map(ClusterStatus.Node::httpAddress)
        .toList();
  }

  @Override
  public void close() {
    inputs.forEach(InputSource::close);
  }
}
