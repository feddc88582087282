package io.deltaspan.control.model;

import org.jspecify.annotations.Nullable;

/** The optional limits of a token; a stored format. */
public record TokenLimits(@Nullable Long maxStorageBytes, @Nullable Long lifetimeSeconds) {}
