package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Submits shortest paths from {@code sources}; {@code delta} is chosen automatically if absent. */
public record SsspRequest(
    String snapshot, List<String> sources, @Nullable String delta, boolean noIndex) {}
