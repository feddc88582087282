package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/** A user's token. The secret {@code token} is present only in the response that creates it. */
public record Token(String name, boolean admin, String createdAt, @Nullable String token) {}
