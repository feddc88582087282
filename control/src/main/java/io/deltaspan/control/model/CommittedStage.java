package io.deltaspan.control.model;

import io.deltaspan.common.PackedJson;

/** A durable stage of a job: its artifact and the output that its driver returned. */
public record CommittedStage(long artifactId, long durationMillis, PackedJson output) {}
