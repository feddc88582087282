package io.deltaspan.api;

import java.util.List;

/** The ids of the jobs and the names of the snapshots to delete, in that order. */
public record PrunePlan(List<String> jobs, List<String> snapshots) {}
