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
 */
public record TokenRequest(
    String name,
    @Nullable Role role,
    boolean admin,
    boolean inherit,
    @Nullable Priority maxPriority) {
  public TokenRequest(String name, boolean admin) {
    this(name, null, admin, false, null);
  }

  public TokenRequest(String name, Role role) {
    this(name, role, false, false, null);
  }
}
