package io.deltaspan.server;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.FileScrubber;
import io.deltaspan.common.FileStatus;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the credentials file, without which the node cannot restart, and follows an operator's
 * edits of it. The file has no checksum, so a change counts as an edit if it is valid and has given
 * the file a new version. Any other change is damage.
 */
final class CredentialsScrubber extends FileScrubber {
  /** An edit changes one of these, and damage to the disk changes neither. */
  private record Version(@Nullable Object fileKey, FileTime modifiedTime) {}

  private volatile ClusterCredentials expected;

  /** The file as it was last read or written. */
  private Optional<Version> knownVersion;

  CredentialsScrubber(Path file, ClusterCredentials credentials) {
    super(file);
    expected = credentials;
    knownVersion = Optional.empty();
    try {
      knownVersion = findVersion(file);
      // The file may have been edited since the node read it.
      expected = ClusterCredentials.read(file);
    } catch (IOException | DeltaspanException _) {
      // The first scrub handles it.
    }
  }

  /** Returns the root token of the latest edit, so that all nodes change it without a restart. */
  String getRootToken() {
    return expected.clientToken();
  }

  @Override
  protected boolean isIntact(Path file) throws IOException {
    Optional<Version> version = findVersion(file);
    var _ = Files.readAllBytes(file);
    boolean isEdited = !version.equals(knownVersion);
    knownVersion = version;
    ClusterCredentials stored = ClusterCredentials.read(file);
    if (!stored.equals(expected) && !(isEdited && isValidEdit(stored))) {
      return false;
    }
    expected = stored;
    return true;
  }

  /** Any token or secret is valid. The other fields can be checked against each other. */
  private boolean isValidEdit(ClusterCredentials stored) {
    if (!stored.clusterId().equals(expected.clusterId())
        && stored.clusterSecret().equals(expected.clusterSecret())) {
      return false;
    }
    if (stored.certificatePem().equals(expected.certificatePem())) {
      return stored.privateKeyPem().equals(expected.privateKeyPem());
    }
    try {
      X509Certificate certificate = stored.parseCertificate();
      certificate.verify(certificate.getPublicKey());
      return !Arrays.equals(
          certificate.getTBSCertificate(), expected.parseCertificate().getTBSCertificate());
    } catch (GeneralSecurityException _) {
      // A certificate with a new key need not be self-signed.
      return !stored.privateKeyPem().equals(expected.privateKeyPem());
    }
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
}
