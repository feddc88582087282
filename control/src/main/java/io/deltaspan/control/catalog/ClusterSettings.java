package io.deltaspan.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What applies to the whole cluster.
 *
 * @param formed whether all voters have been in place
 * @param suspended whether the catalog was rebuilt, and no operator has accepted that yet
 * @param lostCommitNotice names a log with a commit that the catalog lacks, until an operator has
 *     accepted that
 */
public record ClusterSettings(
    String clusterId,
    int faultTolerance,
    boolean formed,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean suspended,
    @Nullable String lostCommitNotice) {
  /** The settings before the first registration. */
  static final ClusterSettings UNSET = new ClusterSettings("", 0, false, false, null);

  /** Returns whether blobs are kept that the catalog does not need, since a lost commit may. */
  public boolean suspendsCollection() {
    return suspended || lostCommitNotice != null;
  }

  /**
   * Identifies the suspension: each rebuild has its own cluster id, and each lost log its notice.
   */
  public @Nullable String findSuspensionId() {
    return suspendsCollection()
        ? UUID.nameUUIDFromBytes((clusterId + lostCommitNotice).getBytes(StandardCharsets.UTF_8))
            .toString()
        : null;
  }

  /** Fails with {@code CONFLICT} if {@code command} registers the disk of another cluster. */
  public void checkClusterId(Command.RegisterNode command) {
    if (command.clusterId() != null && !command.clusterId().equals(clusterId)) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          ("data directory %s belongs to cluster %s, not to cluster %s; if that was rebuilt from its"
                  + " cluster, stop the node and run 'deltaspan cluster detach' on the directory")
              .formatted(command.registration().dataDirectory(), command.clusterId(), clusterId));
    }
  }

  public int countReplicas() {
    return faultTolerance + 1;
  }

  public int countVoters() {
    return 2 * faultTolerance + 1;
  }
}
