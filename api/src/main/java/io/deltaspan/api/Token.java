package io.deltaspan.api;

import io.deltaspan.common.Priority;
import io.deltaspan.common.Role;
import org.jspecify.annotations.Nullable;

/**
 * A user's token. The secret {@code token} is present only in the response that creates it. {@code
 * tokenId} distinguishes it from the other tokens that have had its name.
 */
public record Token(
    String name,
    String tokenId,
    Role role,
    boolean admin,
    Priority maxPriority,
    String createdAt,
    @Nullable String expiresAt,
    @Nullable Long maxStorageBytes,
    @Nullable String token) {
  public Token withoutSecret() {
    return new Token(
        name, tokenId, role, admin, maxPriority, createdAt, expiresAt, maxStorageBytes, null);
  }

  @Override
  public String toString() {
    return "Token[name=%s, tokenId=%s, role=%s]".formatted(name, tokenId, role);
  }
}
