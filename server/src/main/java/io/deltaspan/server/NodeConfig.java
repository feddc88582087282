package io.deltaspan.server;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node.
 *
 * @param listenAddress {@code HOST:PORT} for other nodes; HTTP is served on the next port
 * @param advertisedAddress the address at which others reach {@code listenAddress}
 * @param joinAddresses addresses of any other nodes
 * @param credentialsFile the cluster's secret, client token and TLS key
 * @param memoryBytes the heap that jobs and caches may use
 * @param faultTolerance machines that may be lost; used when the cluster is first formed
 * @param timeoutScale multiplies the failure timeouts; equal on all nodes
 * @param tls whether both kinds of link use TLS
 * @param exportDirectory where server-side exports go; all nodes share it
 */
public record NodeConfig(
    Path dataDirectory,
    String listenAddress,
    String advertisedAddress,
    String machine,
    List<String> joinAddresses,
    Path credentialsFile,
    int threadCount,
    long memoryBytes,
    int faultTolerance,
    int timeoutScale,
    boolean tls,
    List<Path> importDirectories,
    @Nullable Path exportDirectory) {}
