package io.deltaspan.engine.strategy;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.format.PartSource;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A strategy whose batch is one collective stage of all workers. */
public interface CollectiveStrategy extends SearchStrategy {
  /**
   * The stored inputs of a stage.
   *
   * @param snapshot with neighboring cells on the same worker
   * @param interleavedSnapshot with neighboring cells on different workers
   * @param indexParts null unless the index is ready
   */
  record Input(
      AssignedSnapshot snapshot,
      AssignedSnapshot interleavedSnapshot,
      @Nullable PartSource indexParts) {}

  /**
   * Collective: computes a prefix of the request's sources and writes its parts. A strategy
   * declines by returning empty on all workers, before it has written a part.
   */
  Optional<SourceBatchOutput> runBatch(Worker worker, Input input, SourceBatchRequest request);

  /**
   * Collective: fills the caches for the first job on a snapshot that gets no index, and writes no
   * part. Returns the cluster-wide counters, without the traffic.
   */
  default WorkCounters prepareSnapshot(Worker worker, AssignedSnapshot interleavedSnapshot) {
    return WorkCounters.ZERO;
  }
}
