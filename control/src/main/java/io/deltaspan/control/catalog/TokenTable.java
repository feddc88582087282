package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.TokenRecord;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The users' tokens, by name. */
final class TokenTable {
  /** The serialized table. */
  record Image(List<TokenRecord> tokens, List<String> revokedHashes) {}

  static final int MAX_TOKEN_COUNT = 10_000;

  private final Map<String, TokenRecord> tokens = new TreeMap<>();

  /** Keeps a delayed retry of a creation from restoring a revoked token. */
  private final Set<String> revokedHashes = new TreeSet<>();

  /** Returns the new token, or the one that an earlier try of {@code command} created. */
  TokenRecord createToken(Command.CreateToken command, long nowMillis) {
    TokenRecord existing = tokens.get(command.name());
    if (existing != null && existing.hash().equals(command.hash())) {
      return existing;
    }
    if (existing != null) {
      throw createConflict("token " + command.name() + " already exists; revoke it first");
    }
    if (revokedHashes.contains(command.hash())) {
      throw createConflict("this idempotency key created a token that has been revoked");
    }
    if (tokens.size() >= MAX_TOKEN_COUNT) {
      throw createConflict("the cluster has " + MAX_TOKEN_COUNT + " tokens, which is the limit");
    }
    TokenRecord token = new TokenRecord(command.name(), command.hash(), command.admin(), nowMillis);
    tokens.put(token.name(), token);
    return token;
  }

  void revokeToken(String name) {
    TokenRecord token = tokens.remove(name);
    if (token == null) {
      throw new DeltaspanException(ErrorCode.NOT_FOUND, "token " + name + " does not exist");
    }
    revokedHashes.add(token.hash());
  }

  List<TokenRecord> listTokens() {
    return List.copyOf(tokens.values());
  }

  Image saveImage() {
    return new Image(listTokens(), List.copyOf(revokedHashes));
  }

  void restoreImage(Image image) {
    image.tokens().forEach(token -> tokens.put(token.name(), token));
    revokedHashes.addAll(image.revokedHashes());
  }

  private static DeltaspanException createConflict(String message) {
    return new DeltaspanException(ErrorCode.CONFLICT, message);
  }
}
