package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Role;
import io.deltaspan.control.model.TokenRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The users' tokens, by name. */
final class TokenTable {
  /** The serialized table. */
  record Image(
      List<TokenRecord> tokens,
      List<String> revokedHashes,
      @Nullable Map<String, String> revokedNames,
      @Nullable Map<String, TokenRecord> replaceableTokens) {}

  static final int MAX_TOKEN_COUNT = 10_000;

  private final Map<String, TokenRecord> tokens = new TreeMap<>();

  /** Keeps a delayed retry of a creation from restoring a revoked token. */
  private final Set<String> revokedHashes = new TreeSet<>();

  /** The names of {@code revokedHashes}, except those of tokens from before roles. */
  private final Map<String, String> revokedNames = new TreeMap<>();

  /** The tokens that a rebuild revoked, by name, until the name has a new one. */
  private final Map<String, TokenRecord> replaceableTokens = new TreeMap<>();

  TokenRecord createToken(Command.CreateToken command, long nowMillis) {
    return addToken(
        new TokenRecord(
            command.name(),
            command.hash(),
            command.admin(),
            nowMillis,
            null,
            null,
            null,
            null,
            null));
  }

  /** Adds a token, and has {@code userRenamer} take from or give to it what its name has owned. */
  TokenRecord issueToken(
      Command.IssueToken command, long nowMillis, BiConsumer<String, String> userRenamer) {
    String name = command.name();
    boolean isRepeated = tokens.containsKey(name);
    // A replacement owns what that token did, and nothing more of the name's earlier users.
    TokenRecord replaced = command.inherit() ? replaceableTokens.get(name) : null;
    TokenRecord token =
        addToken(
            new TokenRecord(
                name,
                command.hash(),
                command.role() == Role.ADMIN,
                nowMillis,
                command.role(),
                command.maxPriority(),
                replaced == null ? command.storedInherit() : replaced.inherit(),
                replaced == null ? null : replaced.listIds(),
                command.limits()));
    if (isRepeated) {
      if (token.resolveRole() != command.role() || token.maxPriority() != command.maxPriority()) {
        throw createConflict(
            "this idempotency key created token "
                + name
                + " with the role "
                + token.resolveRole()
                + " and the maximum priority "
                + token.resolveMaxPriority());
      }
      if (!Objects.equals(token.limits(), command.limits())) {
        throw createConflict(
            "this idempotency key created token " + name + " with another quota or lifetime");
      }
    } else if (command.inherit()) {
      if (replaced == null) {
        userRenamer.accept(name + TokenRecord.REVOKED_SUFFIX, name);
      }
    } else if (revokedNames.containsValue(name) || revokedNames.size() < revokedHashes.size()) {
      // A revoked token whose name is unknown may have had this one.
      userRenamer.accept(name, name + TokenRecord.REVOKED_SUFFIX);
    }
    return token;
  }

  /** Returns {@code token}, or the one that an earlier try of its command created. */
  private TokenRecord addToken(TokenRecord token) {
    TokenRecord existing = tokens.get(token.name());
    if (existing != null && existing.hash().equals(token.hash())) {
      return existing;
    }
    if (existing != null) {
      throw createConflict("token " + token.name() + " already exists; revoke it first");
    }
    if (revokedHashes.contains(token.hash())) {
      throw createConflict("this idempotency key created a token that has been revoked");
    }
    if (tokens.size() >= MAX_TOKEN_COUNT) {
      throw createConflict("the cluster has " + MAX_TOKEN_COUNT + " tokens, which is the limit");
    }
    tokens.put(token.name(), token);
    replaceableTokens.remove(token.name());
    return token;
  }

  void revokeToken(String name, @Nullable String tokenId) {
    TokenRecord token = tokens.get(name);
    if (token == null) {
      throw new DeltaspanException(ErrorCode.NOT_FOUND, "token " + name + " does not exist");
    }
    if (tokenId != null && !tokenId.equals(token.deriveId())) {
      throw new DeltaspanException(
          ErrorCode.NOT_FOUND,
          "token %s with the id %s does not exist; the name now belongs to another token"
              .formatted(name, tokenId));
    }
    tokens.remove(name);
    revokedHashes.add(token.hash());
    if (token.role() != null) {
      revokedNames.put(token.hash(), name);
    }
  }

  /** Not a log entry, so it may also record the names of tokens from before roles. */
  void revokeAllTokens() {
    for (TokenRecord token : tokens.values()) {
      revokedHashes.add(token.hash());
      revokedNames.put(token.hash(), token.name());
    }
    replaceableTokens.putAll(tokens);
    tokens.clear();
  }

  Optional<TokenRecord> findToken(String name) {
    return Optional.ofNullable(tokens.get(name));
  }

  List<TokenRecord> listTokens() {
    return List.copyOf(tokens.values());
  }

  Image saveImage() {
    return new Image(
        listTokens(),
        List.copyOf(revokedHashes),
        revokedNames.isEmpty() ? null : new TreeMap<>(revokedNames),
        replaceableTokens.isEmpty() ? null : new TreeMap<>(replaceableTokens));
  }

  void restoreImage(Image image) {
    image.tokens().forEach(token -> tokens.put(token.name(), token));
    revokedHashes.addAll(image.revokedHashes());
    revokedNames.putAll(Objects.requireNonNullElse(image.revokedNames(), Map.of()));
    replaceableTokens.putAll(Objects.requireNonNullElse(image.replaceableTokens(), Map.of()));
  }

  private static DeltaspanException createConflict(String message) {
    return new DeltaspanException(ErrorCode.CONFLICT, message);
  }
}
