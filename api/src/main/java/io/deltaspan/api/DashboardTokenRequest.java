package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/** Creates a {@link DashboardToken} that lasts at most a day, and by default an hour. */
public record DashboardTokenRequest(@Nullable Long lifetimeSeconds) {}
