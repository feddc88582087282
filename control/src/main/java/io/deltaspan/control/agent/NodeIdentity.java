package io.deltaspan.control.agent;

import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.FileScrubber;
import io.deltaspan.common.FileStatus;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import io.deltaspan.consensus.CatalogVersion;
import io.deltaspan.consensus.KnownClusterState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file that ties a data directory to a cluster, and remembers where its voters were. */
public final class NodeIdentity extends FileScrubber {
  /**
   * The content of the file.
   *
   * @param leaderTerm the term of the leader that named {@code voterAddresses}
   * @param faultTolerance that of the cluster, which the node's option need not equal
   * @param followedVersion the latest that a leader has announced
   */
  record Content(
      int version,
      String diskId,
      @Nullable String clusterId,
      List<String> voterAddresses,
      @Nullable Long leaderTerm,
      @Nullable Integer faultTolerance,
      @Nullable CatalogVersion followedVersion) {}

  private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);

  /** The version of the whole data directory: a release stops at a later one than its own. */
  private static final int FORMAT_VERSION = 5;

  /** They have a subset of the fields. */
  private static final Set<Integer> RELEASED_VERSIONS = Set.of(1, 2, 3, 4);

  private final Path file;
  private volatile Content content;

  /** Reads {@code file}. If it is absent or damaged, the disk gets a new identity. */
  public NodeIdentity(Path file) {
    super(file);
    this.file = file;
    content =
        new Content(
            FORMAT_VERSION, UUID.randomUUID().toString(), null, List.of(), null, null, null);
    Content stored = readContent(file).orElse(null);
    if (stored == null) {
      if (Files.exists(file)) {
        LOG.warn("{} is damaged; the node registers under a new id", file);
      }
      writeContent(content);
      return;
    }
    content =
        new Content(
            FORMAT_VERSION,
            stored.diskId(),
            stored.clusterId(),
            stored.voterAddresses(),
            stored.leaderTerm(),
            stored.faultTolerance(),
            stored.followedVersion());
    if (RELEASED_VERSIONS.contains(stored.version())) {
      try {
        writeContent(content);
      } catch (UncheckedIOException failure) {
        // A node with a full disk still serves its copies.
        LOG.warn("cannot convert {}: {}", file, String.valueOf(failure.getCause()));
      }
    }
  }

  public String getDiskId() {
    return content.diskId();
  }

  /** Returns null before the disk's first registration. */
  @Nullable String getClusterId() {
    return content.clusterId();
  }

  public List<String> getVoterAddresses() {
    return content.voterAddresses();
  }

  public Optional<KnownClusterState.KnownLeader> findKnownLeader() {
    Content current = content;
    long term = Optional.ofNullable(current.leaderTerm()).orElse(0L);
    return Optional.ofNullable(current.clusterId())
        .map(id -> new KnownClusterState.KnownLeader(id, term));
  }

  public Optional<Integer> findFaultTolerance() {
    return Optional.ofNullable(content.faultTolerance());
  }

  @Nullable CatalogVersion getFollowedVersion() {
    return content.followedVersion();
  }

  synchronized void updateCluster(String clusterId, List<String> voterAddresses) {
    updateContent(
        new Content(
            FORMAT_VERSION,
            content.diskId(),
            clusterId,
            voterAddresses,
            content.leaderTerm(),
            content.faultTolerance(),
            content.followedVersion()));
  }

  synchronized void updateLeader(
      long term,
      List<String> voterAddresses,
      int faultTolerance,
      @Nullable CatalogVersion version) {
    updateContent(
        new Content(
            FORMAT_VERSION,
            content.diskId(),
            content.clusterId(),
            voterAddresses,
            term,
            faultTolerance,
            version));
  }

  /** Keeps only the disk's id. With a null {@code clusterId}, any cluster may register it. */
  public synchronized void resetCluster(@Nullable String clusterId) {
    updateContent(
        new Content(FORMAT_VERSION, content.diskId(), clusterId, List.of(), null, null, null));
  }

  private void updateContent(Content updated) {
    if (!updated.equals(content)) {
      writeContent(updated);
      content = updated;
    }
  }

  @Override
  protected synchronized boolean isIntact(Path path) throws IOException {
    return Arrays.equals(Files.readAllBytes(path), encodeContent(content));
  }

  @Override
  protected synchronized void rewriteFile(Path path) {
    writeContent(content);
  }

  /** The file is one line of JSON and one line with its CRC-32C. */
  private static byte[] encodeContent(Content content) {
    String json = new String(Json.encode(content), StandardCharsets.UTF_8);
    return appendChecksum(json).getBytes(StandardCharsets.UTF_8);
  }

  private void writeContent(Content updated) {
    try {
      DurableFiles.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
      DurableFiles.writeFile(file, encodeContent(updated));
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot write " + file, failure);
    }
  }

  /** Returns nothing if {@code file} is absent or damaged. */
  private static Optional<Content> readContent(Path file) {
    String text;
    try {
      text =
          FileStatus.isPresent(file)
              ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
              : "";
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot read " + file, failure);
    }
    String json = text.lines().findFirst().orElse("");
    if (!text.equals(appendChecksum(json))) {
      return Optional.empty();
    }
    Content stored = Json.decode(json.getBytes(StandardCharsets.UTF_8), Content.class);
    if (!RELEASED_VERSIONS.contains(stored.version())) {
      FormatVersion.check(file.toString(), stored.version(), FORMAT_VERSION);
    }
    return Optional.of(stored);
  }

  private static String appendChecksum(String json) {
    CRC32C checksum = new CRC32C();
    checksum.update(json.getBytes(StandardCharsets.UTF_8));
    return json + "\n" + Long.toHexString(checksum.getValue()) + "\n";
  }
}
