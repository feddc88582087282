package io.deltaspan.server.auth;

import io.deltaspan.api.DashboardToken;
import io.deltaspan.api.DashboardTokenRequest;
import io.deltaspan.api.Identity;
import io.deltaspan.api.Token;
import io.deltaspan.api.TokenRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.common.Priority;
import io.deltaspan.common.Role;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.model.TokenLimits;
import io.deltaspan.control.model.TokenRecord;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Issues named tokens, and finds the user of a request's token.
 *
 * <p>A named token is a secret followed by its signature under the cluster's secret, so a node
 * refuses a wrong token without calling the leader, once it knows the tokens that an earlier
 * cluster secret may have signed. The secret is derived from the name and the request's idempotency
 * key, so a retried creation returns the same token although the catalog stores only its hash. A
 * dashboard token is signed too, and is stored nowhere.
 */
public final class Authenticator {
  /** How long a node may accept a token after its revocation. */
  private static final Duration CACHE_LIFETIME = Duration.ofSeconds(5);

  private static final String SIGNATURE_ALGORITHM = "HmacSHA256";
  private static final int SIGNATURE_BYTES = 16;
  private static final String TOKEN_PREFIX = "dsp_";
  private static final Pattern NAMED_TOKEN =
      Pattern.compile(TOKEN_PREFIX + "([0-9a-f]{32})([0-9a-f]{32})");
  private static final String GRANT_PREFIX = "dsd_";
  private static final Pattern DASHBOARD_TOKEN =
      Pattern.compile(GRANT_PREFIX + "([\\w-]+)\\.([0-9a-f]{32})");
  private static final Duration DEFAULT_GRANT_LIFETIME = Duration.ofHours(1);
  private static final Duration MAX_GRANT_LIFETIME = Duration.ofDays(1);
  private static final Duration MAX_TOKEN_LIFETIME = Duration.ofDays(100_000);

  /** A leader whose clock is further behind a dashboard token's issuer must not prolong it. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}._@-]{0,63}");

  /** The catalog's answer for one token; {@code token} is null if it was revoked. */
  private record Lookup(@Nullable TokenRecord token, long startNanos) {}

  /** The signed content of a dashboard token; {@code creatorHash} is null for the root token. */
  private record Grant(
      String user, @Nullable String creatorHash, long issuedAtMillis, long expiresAtMillis) {}

  private final ControlPlane control;
  private final ClusterCredentials credentials;
  private final Supplier<String> rootToken;

  /** Has at most one entry for each token that was ever issued. */
  private final Map<String, Lookup> lookupsByHash = new ConcurrentHashMap<>();

  private volatile @Nullable Set<String> earlierHashes;

  public Authenticator(ControlPlane control, ClusterCredentials credentials) {
    this(control, credentials, credentials::clientToken);
  }

  /** {@code rootToken} replaces that of {@code credentials}, and may change. */
  public Authenticator(
      ControlPlane control, ClusterCredentials credentials, Supplier<String> rootToken) {
    this.control = control;
    this.credentials = credentials;
    this.rootToken = rootToken;
  }

  public boolean isRootToken(String token) {
    return isEqual(token, rootToken.get());
  }

  /** The root token acts as the user that {@code claimedUser} names; a named token ignores it. */
  public Identity authenticateToken(String token, Supplier<String> claimedUser) {
    if (isRootToken(token)) {
      return new Identity(claimedUser.get(), Role.ADMIN, Priority.HIGH);
    }
    Matcher named = NAMED_TOKEN.matcher(token);
    if (named.matches()
        && (isEqual(named.group(2), signText("signature", named.group(1)))
            || loadEarlierHashes().contains(hashToken(token)))) {
      return requireValid(hashToken(token));
    }
    Matcher dashboard = DASHBOARD_TOKEN.matcher(token);
    if (dashboard.matches() && isEqual(dashboard.group(2), signGrant(dashboard.group(1)))) {
      return authenticateGrant(
          Json.decode(Base64.getUrlDecoder().decode(dashboard.group(1)), Grant.class));
    }
    throw new DeltaspanException(
        ErrorCode.UNAUTHORIZED,
        token.isEmpty()
            ? "the request lacks a token"
            : "the token is not valid: it is mistyped, belongs to another cluster, or has been"
                + " revoked or replaced");
  }

  /**
   * Reads the catalog once. The cluster's secret changes only in a full stop, so every later token
   * has a valid signature.
   */
  private Set<String> loadEarlierHashes() {
    Set<String> hashes = earlierHashes;
    if (hashes == null) {
      hashes = control.listTokens().stream().map(TokenRecord::hash).collect(Collectors.toSet());
      earlierHashes = hashes;
    }
    return hashes;
  }

  private Identity authenticateGrant(Grant grant) {
    long nowMillis = control.estimateLeaderWallMillis();
    if (nowMillis >= grant.expiresAtMillis()
        || nowMillis < grant.issuedAtMillis() - MAX_CLOCK_SKEW.toMillis()) {
      throw new DeltaspanException(
          ErrorCode.UNAUTHORIZED,
          "the dashboard's token has expired; run 'deltaspan dashboard' for a new one");
    }
    if (grant.creatorHash() != null) {
      var _ = requireValid(grant.creatorHash());
    }
    return new Identity(grant.user(), Role.READER, Priority.NORMAL);
  }

  /** Returns a read-only token of {@code user}, who has authenticated with {@code creatorToken}. */
  public DashboardToken createDashboardToken(
      DashboardTokenRequest request, String user, String creatorToken) {
    if (DASHBOARD_TOKEN.matcher(creatorToken).matches()) {
      throw new DeltaspanException(
          ErrorCode.FORBIDDEN, "a dashboard token cannot create another one");
    }
    long seconds =
        Objects.requireNonNullElse(request.lifetimeSeconds(), DEFAULT_GRANT_LIFETIME.toSeconds());
    if (seconds < 1 || seconds > MAX_GRANT_LIFETIME.toSeconds()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "a dashboard token's lifetime must be 1 to %d seconds, not %d"
              .formatted(MAX_GRANT_LIFETIME.toSeconds(), seconds));
    }
    long nowMillis = control.estimateLeaderWallMillis();
    Grant grant =
        new Grant(
            user,
            isRootToken(creatorToken) ? null : hashToken(creatorToken),
            nowMillis,
            nowMillis + 1000 * seconds);
    String content = Base64.getUrlEncoder().withoutPadding().encodeToString(Json.encode(grant));
    return new DashboardToken(
        GRANT_PREFIX + content + "." + signGrant(content),
        Instant.ofEpochMilli(grant.expiresAtMillis()).toString());
  }

  /** The signature covers the root token, so that replacing that one ends its dashboard tokens. */
  private String signGrant(String content) {
    return signText("dashboard", content + "\n" + rootToken.get());
  }

  private Identity requireValid(String hash) {
    long nowNanos = System.nanoTime();
    Lookup lookup = lookupsByHash.get(hash);
    if (lookup == null || nowNanos - lookup.startNanos() > CACHE_LIFETIME.toNanos()) {
      lookup = new Lookup(control.findToken(hash).orElse(null), nowNanos);
      lookupsByHash.put(hash, lookup);
    }
    TokenRecord token = lookup.token();
    if (token == null) {
      throw new DeltaspanException(
          ErrorCode.UNAUTHORIZED,
          "the token has been revoked (token_id %s)".formatted(TokenRecord.deriveId(hash)));
    }
    Long expiryMillis = token.findExpiryMillis();
    if (expiryMillis != null && control.estimateLeaderWallMillis() >= expiryMillis) {
      throw new DeltaspanException(
          ErrorCode.UNAUTHORIZED,
          "the token of %s expired at %s"
              .formatted(token.name(), Instant.ofEpochMilli(expiryMillis)));
    }
    return new Identity(token.name(), token.resolveRole(), token.resolveMaxPriority());
  }

  private static @Nullable TokenLimits validateLimits(TokenRequest request) {
    Long sizeBytes = request.maxStorageBytes();
    Long seconds = request.lifetimeSeconds();
    if ((sizeBytes != null && sizeBytes < 1)
        || (seconds != null && (seconds < 1 || seconds > MAX_TOKEN_LIFETIME.toSeconds()))) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "max_storage_bytes must be positive, and lifetime_seconds from 1 to "
              + MAX_TOKEN_LIFETIME.toSeconds());
    }
    return sizeBytes == null && seconds == null ? null : new TokenLimits(sizeBytes, seconds);
  }

  public Token createToken(ControlPlane boundControl, TokenRequest request, String idempotencyKey) {
    if (request.name() == null || !NAME.matcher(request.name()).matches()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "token name '%s' must be 1 to 64 letters, digits, '_', '.', '@' or '-', starting with a letter, a digit or '_'"
              .formatted(request.name()));
    }
    Role role =
        Objects.requireNonNullElse(request.role(), request.admin() ? Role.ADMIN : Role.ANALYST);
    if (request.admin() && role != Role.ADMIN) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "admin contradicts the role " + role + "; give only one of them");
    }
    if (role == Role.ADMIN
        && request.maxPriority() != null
        && request.maxPriority() != Priority.HIGH) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "an administrator may use every priority, so max_priority cannot be "
              + request.maxPriority());
    }
    String secret = signText("secret", request.name() + "\n" + idempotencyKey);
    String token = TOKEN_PREFIX + secret + signText("signature", secret);
    return describeToken(
        boundControl.createToken(
            new Command.IssueToken(
                request.name(),
                hashToken(token),
                role,
                request.inherit(),
                request.maxPriority(),
                validateLimits(request))),
        token);
  }

  public List<Token> listTokens() {
    return control.listTokens().stream().map(record -> describeToken(record, null)).toList();
  }

  public void revokeToken(ControlPlane boundControl, String name, String tokenId) {
    boundControl.revokeToken(name, tokenId);
    lookupsByHash.clear();
  }

  /** Fails with {@code FORBIDDEN} unless the role of {@code identity} includes the required one. */
  public static void checkRole(Identity identity, Role requiredRole) {
    if (!identity.role().includes(requiredRole)) {
      throw new DeltaspanException(
          ErrorCode.FORBIDDEN,
          "the request needs %s, and this token of %s has the role %s"
              .formatted(
                  requiredRole == Role.ADMIN
                      ? "an administrator's token"
                      : "at least the role " + requiredRole,
                  identity.user(),
                  identity.role()));
    }
  }

  private static Token describeToken(TokenRecord record, @Nullable String token) {
    String createdAt = Instant.ofEpochMilli(record.createdAtMillis()).toString();
    Long expiryMillis = record.findExpiryMillis();
    return new Token(
        record.name(),
        record.deriveId(),
        record.resolveRole(),
        record.admin(),
        record.resolveMaxPriority(),
        createdAt,
        expiryMillis == null ? null : Instant.ofEpochMilli(expiryMillis).toString(),
        record.findMaxStorageBytes(),
        token);
  }

  private String signText(String purpose, String text) {
    try {
      Mac mac = Mac.getInstance(SIGNATURE_ALGORITHM);
      mac.init(new SecretKeySpec(encodeText(credentials.clusterSecret()), SIGNATURE_ALGORITHM));
      byte[] signature = mac.doFinal(encodeText("token " + purpose + "\n" + text));
      return HexFormat.of().formatHex(signature, 0, SIGNATURE_BYTES);
    } catch (GeneralSecurityException failure) {
      throw DeltaspanException.from(failure);
    }
  }

  private static String hashToken(String token) {
    return HexFormat.of().formatHex(Hashing.computeSha256(encodeText(token)));
  }

  /** Compares in constant time. */
  private static boolean isEqual(String actual, String expected) {
    return MessageDigest.isEqual(encodeText(expected), encodeText(actual));
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
