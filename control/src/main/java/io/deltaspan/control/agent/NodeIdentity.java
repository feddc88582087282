package io.deltaspan.control.agent;

import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file that ties a data directory to a cluster, and remembers where its voters were. */
public final class NodeIdentity {
  /** The content of the file. */
  record Content(
      int version, String diskId, @Nullable String clusterId, List<String> voterAddresses) {}

  private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);
  private static final int FORMAT_VERSION = 1;

  private final Path file;
  private volatile Content content;

  /** Reads {@code file}. If it is absent or damaged, the disk gets a new identity. */
  public NodeIdentity(Path file) {
    this.file = file;
    content = new Content(FORMAT_VERSION, UUID.randomUUID().toString(), null, List.of());
    try {
      Optional<Content> stored =
          Files.exists(file) ? parseContent(Files.readAllBytes(file)) : Optional.empty();
      if (stored.isPresent()) {
        FormatVersion.check(file.toString(), stored.get().version(), FORMAT_VERSION);
        content = stored.get();
      } else {
        writeContent(content);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot read " + file, failure);
    }
  }

  public String getDiskId() {
    return content.diskId();
  }

  /** Returns null before the disk's first registration. */
  @Nullable String getClusterId() {
    return content.clusterId();
  }

  List<String> getVoterAddresses() {
    return content.voterAddresses();
  }

  synchronized void updateCluster(String clusterId, List<String> voterAddresses) {
    Content updated = new Content(FORMAT_VERSION, content.diskId(), clusterId, voterAddresses);
    if (!updated.equals(content)) {
      writeContent(updated);
      content = updated;
    }
  }

  /** The file is one line of JSON and one line with its CRC-32C. */
  private void writeContent(Content updated) {
    String json = new String(Json.encode(updated), StandardCharsets.UTF_8);
    try {
      DurableFiles.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
      DurableFiles.writeFile(file, appendChecksum(json).getBytes(StandardCharsets.UTF_8));
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot write " + file, failure);
    }
  }

  private Optional<Content> parseContent(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.UTF_8);
    String json = text.lines().findFirst().orElse("");
    if (!text.equals(appendChecksum(json))) {
      LOG.warn("{} is damaged; the node registers under a new id", file);
      return Optional.empty();
    }
    return Optional.of(Json.decode(json.getBytes(StandardCharsets.UTF_8), Content.class));
  }

  private static String appendChecksum(String json) {
    CRC32C checksum = new CRC32C();
    checksum.update(json.getBytes(StandardCharsets.UTF_8));
    return json + "\n" + Long.toHexString(checksum.getValue()) + "\n";
  }
}
