package io.deltaspan.server;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node.
 *
 * @param listenAddress {@code HOST:PORT} for other nodes; HTTP is served on the next port
 * @param advertisedAddress the address at which others reach {@code listenAddress}
 * @param previousAddress the advertised address from which {@code dataDirectory} has moved
 * @param zone the rack or availability zone
 * @param joinAddresses addresses of any other nodes
 * @param credentialsFile the cluster's secret, client token and TLS key
 * @param processorCount the processors of the machine, which other nodes may share
 * @param memoryBytes the heap that jobs and caches may use
 * @param faultTolerance machines that may be lost; used when the cluster is first formed
 * @param timeoutScale the lowest factor of the failure timeouts; the leader may raise it
 * @param tls whether both kinds of link use TLS
 * @param exportLocation the absolute path or {@code s3://} prefix of server-side exports and
 *     backups; all nodes share it
 */
public record NodeConfig(
    Path dataDirectory,
    String listenAddress,
    String advertisedAddress,
    @Nullable String previousAddress,
    String machine,
    @Nullable String zone,
    List<String> joinAddresses,
    Path credentialsFile,
    int threadCount,
    int processorCount,
    long memoryBytes,
    int faultTolerance,
    int timeoutScale,
    boolean tls,
    List<String> importLocations,
    @Nullable String exportLocation) {}
