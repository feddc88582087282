package io.deltaspan.jobs.index;

import io.deltaspan.api.JobSubmission;
import io.deltaspan.common.Priority;
import org.jspecify.annotations.Nullable;

/** The parameters of a reindex, which fails if {@code snapshot} has an id other than the given. */
public record ReindexRequest(String snapshot, long snapshotId, @Nullable Priority priority)
    implements JobSubmission {}
