package io.deltaspan.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What applies to the whole cluster.
 *
 * @param formed whether all voters have been in place
 * @param suspended whether the catalog was rebuilt from too few voters, and no operator has
 *     accepted that yet
 */
public record ClusterSettings(
    String clusterId,
    int faultTolerance,
    boolean formed,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean suspended) {
  /** The settings before the first registration. */
  static final ClusterSettings UNSET = new ClusterSettings("", 0, false, false);

  public int countReplicas() {
    return faultTolerance + 1;
  }

  public int countVoters() {
    return 2 * faultTolerance + 1;
  }
}
