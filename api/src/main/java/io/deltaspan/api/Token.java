package io.deltaspan.api;

import io.deltaspan.common.Priority;
import io.deltaspan.common.Role;
import org.jspecify.annotations.Nullable;

/** A user's token. The secret {@code token} is present only in the response that creates it. */
public record Token(
    String name,
    Role role,
    boolean admin,
    Priority maxPriority,
    String createdAt,
    @Nullable String token) {
  public Token withoutSecret() {
    return new Token(name, role, admin, maxPriority, createdAt, null);
  }
}
