package io.deltaspan.control;

import org.jspecify.annotations.Nullable;

/**
 * What a node tells clients about its cluster.
 *
 * @param clusterId null before the first registration
 * @param seesOtherCluster whether its leader knows nodes of another cluster
 * @param requestRefusal why it must leave clients to another history of its cluster
 */
public record ClusterAffiliation(
    @Nullable String clusterId,
    boolean hasLeader,
    boolean seesOtherCluster,
    @Nullable String requestRefusal) {
  public static final ClusterAffiliation NONE = new ClusterAffiliation(null, false, false, null);
}
