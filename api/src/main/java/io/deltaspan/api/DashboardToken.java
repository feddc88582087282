package io.deltaspan.api;

/** A token of the role {@code reader}, valid until it expires or its creator's token is revoked. */
public record DashboardToken(String token, String expiresAt) {
  @Override
  public String toString() {
    return "DashboardToken[expiresAt=" + expiresAt + "]";
  }
}
