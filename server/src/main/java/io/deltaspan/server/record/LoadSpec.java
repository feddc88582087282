package io.deltaspan.server.record;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.LoadRequest;
import org.jspecify.annotations.Nullable;

/** What a load job reads: exactly one of the two is present. */
public record LoadSpec(@Nullable LoadRequest files, @Nullable GenerateRequest generator) {}
