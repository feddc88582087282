package io.deltaspan.api;

/** The headers that keep a client from mixing two clusters, which share tokens after a rebuild. */
public final class ClusterHeaders {
  /** A node that has a leader sends its cluster's id, and refuses a request with another one. */
  public static final String CLUSTER_ID = "Deltaspan-Cluster-Id";

  /** Present in a response if the node's leader knows nodes of another cluster. */
  public static final String OTHER_CLUSTER = "Deltaspan-Other-Cluster";

  private ClusterHeaders() {}
}
