package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/**
 * The response header by which a client recognizes a node that would ignore a parameter or omit a
 * check. Increase {@link #CURRENT}, also in the Python client, when the clients rely on a new one.
 */
public final class ApiRevision {
  public static final String HEADER = "Deltaspan-Api-Revision";
  public static final int CURRENT = 3;

  private ApiRevision() {}

  /** Returns whether {@code headerValue} is {@link #CURRENT} or a later revision. */
  public static boolean isSupported(@Nullable String headerValue) {
    return headerValue != null
        && headerValue.matches("[0-9]{1,9}")
        && Integer.parseInt(headerValue) >= CURRENT;
  }
}
