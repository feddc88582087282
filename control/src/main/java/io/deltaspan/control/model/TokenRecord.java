package io.deltaspan.control.model;

import io.deltaspan.common.Priority;
import io.deltaspan.common.Role;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A user's access token in the catalog.
 *
 * @param hash the SHA-256 of the token, in hexadecimal; the token itself is stored nowhere
 * @param role null in a token from before roles
 * @param inherit true if the token owns the data of revoked tokens of its name; else, or if an
 *     earlier release created it, null
 * @param replacedIds the ids of the tokens that a rebuild revoked and this one replaces, or null
 */
public record TokenRecord(
    String name,
    String hash,
    boolean admin,
    long createdAtMillis,
    @Nullable Role role,
    @Nullable Priority maxPriority,
    @Nullable Boolean inherit,
    @Nullable List<String> replacedIds,
    @Nullable TokenLimits limits) {
  /** Marks the owner of a revoked user's data. No token's name has the character. */
  public static final String REVOKED_SUFFIX = "~revoked";

  private static final int ID_LENGTH = 16;

  /** Returns what distinguishes this token from the others that have had its name. */
  public String deriveId() {
    return deriveId(hash);
  }

  public static String deriveId(String hash) {
    return hash.substring(0, Math.min(ID_LENGTH, hash.length()));
  }

  /** Returns the ids of this token and of those that it replaces. */
  public List<String> listIds() {
    return Stream.concat(
            Stream.ofNullable(replacedIds).flatMap(List::stream), Stream.of(deriveId()))
        .toList();
  }

  /** Returns the time on the leader's wall clock from which the token is refused, if any. */
  public @Nullable Long findExpiryMillis() {
    return limits == null || limits.lifetimeSeconds() == null
        ? null
        : createdAtMillis + 1000 * limits.lifetimeSeconds();
  }

  public @Nullable Long findMaxStorageBytes() {
    return limits == null ? null : limits.maxStorageBytes();
  }

  public Priority resolveMaxPriority() {
    return resolveRole() == Role.ADMIN ? Priority.HIGH : Priority.resolve(maxPriority);
  }

  public Role resolveRole() {
    return Objects.requireNonNullElse(role, admin ? Role.ADMIN : Role.ANALYST);
  }
}
