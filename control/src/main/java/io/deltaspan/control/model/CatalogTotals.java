package io.deltaspan.control.model;

import java.util.List;
import java.util.Map;

/**
 * Aggregates over all jobs.
 *
 * @param latestCompleteJobs the last submitted complete job of each kind and user, in order
 * @param sizeBytes the estimated heap that the catalog takes on a voter
 * @param limitBytes the size at which submissions are refused
 * @param unmovedJobCount complete jobs whose details are not yet in blobs
 */
public record CatalogTotals(
    Map<JobState, Long> jobCounts,
    List<JobStatus> latestCompleteJobs,
    long sizeBytes,
    long limitBytes,
    int unmovedJobCount) {}
