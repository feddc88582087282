package io.deltaspan.cli.launcher;

import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.LocalFiles;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FileModes;
import io.deltaspan.common.FileStatus;
import io.deltaspan.server.NodeServer;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Creates a new cluster: its credentials, its first voter and its client configuration. */
public final class ClusterBootstrap {
  public static final String CREDENTIALS_FILE_NAME = "credentials.json";

  /** Also the default. */
  public static final int MAX_FAULT_TOLERANCE = 2;

  private ClusterBootstrap() {}

  public static void checkFaultTolerance(int faultTolerance) {
    if (faultTolerance < 0 || faultTolerance > MAX_FAULT_TOLERANCE) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "--fault-tolerance must be 0, 1 or 2, but is " + faultTolerance);
    }
  }

  /** Writes new credentials and formats {@code firstNodeDirectory}; exactly once per cluster. */
  public static void formatCluster(Path credentialsFile, Path firstNodeDirectory) {
    try {
      if (FileStatus.isPresent(credentialsFile)) {
        throw new DeltaspanException(
            ErrorCode.CONFLICT, credentialsFile + " exists: the cluster is already initialized");
      }
      DurableFiles.createDirectories(firstNodeDirectory);
      FileModes.restrictPath(firstNodeDirectory);
      NodeServer.formatCluster(firstNodeDirectory);
      ClusterCredentials.generate().write(credentialsFile);
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot initialize " + firstNodeDirectory, failure);
    }
  }

  public static ClientConfig createClientConfig(
      Path credentialsFile, List<String> httpAddresses, boolean tls) {
    ClusterCredentials credentials = ClusterCredentials.read(credentialsFile);
    return new ClientConfig(
        httpAddresses, credentials.clientToken(), tls ? credentials.certificatePem() : null);
  }
}
