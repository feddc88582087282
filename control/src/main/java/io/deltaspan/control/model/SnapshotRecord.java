package io.deltaspan.control.model;

import org.jspecify.annotations.Nullable;

/**
 * A snapshot in the catalog.
 *
 * @param user who loaded it
 * @param load the load's step, whose artifact is the snapshot
 * @param index the index build's step, once it is committed
 * @param indexJobId the index build, in whatever state, if one was enqueued
 */
public record SnapshotRecord(
    String name,
    String user,
    long createdAtMillis,
    CommittedStep load,
    @Nullable CommittedStep index,
    @Nullable String indexJobId) {}
