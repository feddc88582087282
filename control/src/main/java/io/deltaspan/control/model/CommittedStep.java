package io.deltaspan.control.model;

import com.fasterxml.jackson.databind.JsonNode;

/** A durable step of a job: its artifact and the output that its driver returned. */
public record CommittedStep(long artifactId, long durationMillis, JsonNode output) {}
