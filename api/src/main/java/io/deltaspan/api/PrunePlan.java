package io.deltaspan.api;

import java.util.List;

/**
 * The ids of the jobs and the names of the snapshots to delete, in that order.
 *
 * @param snapshotIds the id of each of {@code snapshots}, to pass with its deletion
 */
public record PrunePlan(List<String> jobs, List<String> snapshots, List<Long> snapshotIds) {}
