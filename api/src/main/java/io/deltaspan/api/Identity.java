package io.deltaspan.api;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Priority;
import io.deltaspan.common.Role;
import java.util.function.Supplier;

/** The user on whose behalf a request runs; {@code admin} tells whether the role is that one. */
public record Identity(String user, Role role, boolean admin, Priority maxPriority) {
  public Identity(String user, Role role, Priority maxPriority) {
    this(user, role, role == Role.ADMIN, maxPriority);
  }

  /** Fails with {@code FORBIDDEN} unless this is {@code owner} or an administrator. */
  public void checkOwner(String subject, Supplier<String> owner) {
    if (admin()) {
      return;
    }
    String ownerName = owner.get();
    if (!user.equals(ownerName)) {
      throw new DeltaspanException(
          ErrorCode.FORBIDDEN,
          "%s belongs to %s, and %s is not an administrator".formatted(subject, ownerName, user));
    }
  }
}
