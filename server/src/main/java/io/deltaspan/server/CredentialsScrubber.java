package io.deltaspan.server;

import io.deltaspan.common.FileScrubber;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.nio.file.Path;

/**
 * Repairs the credentials file, without which the node cannot restart. The file has no checksum,
 * and an operator may replace a secret in it before a restart. A new secret differs from the old
 * one throughout, and a new key comes with a new certificate; any other change is damage.
 */
final class CredentialsScrubber extends FileScrubber {
  private ClusterCredentials expected;

  CredentialsScrubber(Path file, ClusterCredentials credentials) {
    super(file);
    expected = credentials;
  }

  @Override
  protected boolean isIntact(Path file) {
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
  protected void rewriteFile(Path file) {
    expected.write(file);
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
