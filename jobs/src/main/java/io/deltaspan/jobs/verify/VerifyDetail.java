package io.deltaspan.jobs.verify;

import java.util.List;

/** The outcome of one verification stage; {@code violations} lists the first few. */
public record VerifyDetail(int sourceCount, long violationCount, List<String> violations) {}
