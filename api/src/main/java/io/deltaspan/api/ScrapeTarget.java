package io.deltaspan.api;

import java.util.List;
import java.util.Map;

/** One node in the format of Prometheus's HTTP service discovery. */
public record ScrapeTarget(List<String> targets, Map<String, String> labels) {}
