package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/** One distance; {@code distance} is absent when the vertex is unreachable. */
public record Distance(String source, String vertex, @Nullable String distance) {}
