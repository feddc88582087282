package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Submits a certificate check of a job's result; of all its sources if none are listed. */
public record VerifyRequest(String jobId, @Nullable List<String> sources) {}
