package io.deltaspan.control.catalog;

/**
 * What is fixed for the life of a cluster.
 *
 * @param formed whether all voters have been in place
 */
public record ClusterSettings(String clusterId, int faultTolerance, boolean formed) {
  /** The settings before the first registration. */
  static final ClusterSettings UNSET = new ClusterSettings("", 0, false);

  public int countReplicas() {
    return faultTolerance + 1;
  }

  public int countVoters() {
    return 2 * faultTolerance + 1;
  }
}
