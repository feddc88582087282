package io.deltaspan.server;

import io.deltaspan.common.FileScrubber;
import io.deltaspan.common.FileStatus;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the credentials file, without which the node cannot restart. The file has no checksum,
 * and an operator may replace a secret in it before a restart. A new secret differs from the old
 * one throughout, and a new key comes with a new certificate; any other change is damage.
 */
final class CredentialsScrubber extends FileScrubber {
  /** An edit changes one of these, and damage to the disk changes neither. */
  private record Version(@Nullable Object fileKey, FileTime modifiedTime) {}

  private ClusterCredentials expected;

  /** The file as it was last read or written. */
  private Optional<Version> knownVersion;

  CredentialsScrubber(Path file, ClusterCredentials credentials) {
    super(file);
    expected = credentials;
    try {
      knownVersion = findVersion(file);
    } catch (IOException _) {
      knownVersion = Optional.empty();
    }
  }

  @Override
  protected boolean isIntact(Path file) throws IOException {
    Optional<Version> version = findVersion(file);
    var _ = Files.readAllBytes(file);
    knownVersion = version;
    ClusterCredentials stored = ClusterCredentials.read(file);
    if (isDamaged(stored.clusterId(), expected.clusterId())
        || isDamaged(stored.clusterSecret(), expected.clusterSecret())
        || isDamaged(stored.clientToken(), expected.clientToken())
        || stored.certificatePem().equals(expected.certificatePem())
            != stored.privateKeyPem().equals(expected.privateKeyPem())) {
      return false;
    }
    expected = stored;
    return true;
  }

  @Override
  protected void rewriteFile(Path file) throws IOException {
    Optional<Version> version = findVersion(file);
    if (version.isPresent() && !version.equals(knownVersion)) {
      throw new IOException("it has changed since it was last readable, and may hold an edit");
    }
    expected.write(file);
    knownVersion = findVersion(file);
  }

  private static Optional<Version> findVersion(Path file) throws IOException {
    return FileStatus.findAttributes(file)
        .map(attributes -> new Version(attributes.fileKey(), attributes.lastModifiedTime()));
  }

  /** Only a generated secret is random enough that its successor cannot resemble it. */
  private static boolean isDamaged(String stored, String original) {
    int length = original.length();
    return !stored.equals(original)
        && original.matches("[0-9a-f]{16,}")
        && (stored.startsWith(original.substring(0, length / 3))
            || stored.endsWith(original.substring(length - length / 3)));
  }
}
