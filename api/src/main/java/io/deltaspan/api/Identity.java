package io.deltaspan.api;

import io.deltaspan.common.Priority;
import io.deltaspan.common.Role;

/** The user on whose behalf a request runs; {@code admin} tells whether the role is that one. */
public record Identity(String user, Role role, boolean admin, Priority maxPriority) {
  public Identity(String user, Role role, Priority maxPriority) {
    this(user, role, role == Role.ADMIN, maxPriority);
  }
}
