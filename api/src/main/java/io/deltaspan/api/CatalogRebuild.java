package io.deltaspan.api;

import java.util.List;

/**
 * A rebuild of the catalog from the surviving voters, or the plan of one.
 *
 * @param sourceAddress the node with the best log
 * @param logAddresses all nodes that were found with a log
 * @param suspended always true: jobs and garbage collection wait for an administrator
 * @param generation that of the best log; every rebuild starts a later one
 */
public record CatalogRebuild(
    String sourceAddress, List<String> logAddresses, boolean suspended, long generation) {}
