package io.deltaspan.api;

import io.deltaspan.common.Priority;
import io.deltaspan.common.Role;
import org.jspecify.annotations.Nullable;

/**
 * Creates a token for the user {@code name}.
 *
 * @param role {@code analyst} if absent
 * @param admin stands for the role {@code admin}
 * @param inherit whether the token owns the jobs and snapshots of revoked tokens of this name
 * @param maxPriority the highest priority of its jobs; {@code normal} if absent
 * @param maxStorageBytes the user's quota, as {@link Usage} counts it
 * @param lifetimeSeconds the time after which the token expires
 */
public record TokenRequest(
    String name,
    @Nullable Role role,
    boolean admin,
    boolean inherit,
    @Nullable Priority maxPriority,
    @Nullable Long maxStorageBytes,
    @Nullable Long lifetimeSeconds) {
  public TokenRequest(
      String name,
      @Nullable Role role,
      boolean admin,
      boolean inherit,
      @Nullable Priority maxPriority) {
    this(name, role, admin, inherit, maxPriority, null, null);
  }

  public TokenRequest(String name, boolean admin) {
    this(name, null, admin, false, null);
  }
}
