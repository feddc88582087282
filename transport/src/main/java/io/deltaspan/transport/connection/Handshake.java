package io.deltaspan.transport.connection;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mutual challenge and response on the cluster secret. Each side contributes a nonce and proves an
 * HMAC of its role and the whole transcript, so a proof can be neither replayed nor reflected.
 */
public final class Handshake {
  static final int MAX_PAYLOAD_BYTES = 512;

  /** Raise it with every change of a message, or of the effect of a log entry, after a release. */
  static final int PROTOCOL_VERSION = 5;

  private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);
  private static final AtomicLong WARNED_MINUTE = new AtomicLong();
  private static final int NONCE_BYTES = 32;
  private static final int PROOF_BYTES = 32;
  private static final String ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ClusterCredentials credentials;
  private final ByteWriter transcript = new ByteWriter();

  public Handshake(ClusterCredentials credentials) {
    this.credentials = credentials;
  }

  /** Every protocol version begins with these fields. */
  public Message createHello(String localAddress) {
    byte[] hello =
        new ByteWriter()
            .putByte(PROTOCOL_VERSION)
            .putString(localAddress)
            .putByteArray(generateNonce())
            .toByteArray();
    transcript.putByteArray(hello);
    return new Message(Message.Type.HELLO, Message.EMPTY, hello);
  }

  /** Returns the advertised address of the connecting side. */
  String readHello(Message hello) {
    checkType(hello, Message.Type.HELLO);
    transcript.putByteArray(hello.payload());
    ByteReader fields = new ByteReader(hello.payload());
    int version = fields.getByte();
    String address = fields.getString();
    // The peer is not authenticated, and retries at once, so the warning is sanitized and limited.
    if (version != PROTOCOL_VERSION && address.matches("\\p{Graph}+")) {
      long minute = TimeUnit.MILLISECONDS.toMinutes(System.currentTimeMillis());
      if (WARNED_MINUTE.getAndSet(minute) != minute) {
        LOG.warn(
            "refused the node at {}: it has protocol version {}, and this node {}; run the same release on all nodes",
            address,
            version,
            PROTOCOL_VERSION);
      }
    }
    FormatVersion.check("the peer's protocol", version, PROTOCOL_VERSION);
    return address;
  }

  /** The advertised address follows the proof, which covers it. */
  Message createChallenge(String localAddress) {
    byte[] nonce = generateNonce();
    byte[] address = localAddress.getBytes(StandardCharsets.UTF_8);
    transcript.putByteArray(nonce).putBytes(address, 0, address.length);
    byte[] payload =
        new ByteWriter()
            .putBytes(computeProof("acceptor"), 0, PROOF_BYTES)
            .putBytes(address, 0, address.length)
            .toByteArray();
    return new Message(Message.Type.CHALLENGE, nonce, payload);
  }

  /** Returns the advertised address of the accepting side. */
  static String readAddress(Message challenge) {
    return new String(getAddressBytes(challenge), StandardCharsets.UTF_8);
  }

  private static byte[] getAddressBytes(Message challenge) {
    byte[] payload = challenge.payload();
    return Arrays.copyOfRange(payload, Math.min(PROOF_BYTES, payload.length), payload.length);
  }

  Message answerChallenge(Message challenge) {
    checkType(challenge, Message.Type.CHALLENGE);
    byte[] address = getAddressBytes(challenge);
    transcript.putByteArray(challenge.header()).putBytes(address, 0, address.length);
    verifyProof(challenge, "acceptor");
    return new Message(Message.Type.PROOF, Message.EMPTY, computeProof("initiator"));
  }

  void verifyAnswer(Message answer) {
    checkType(answer, Message.Type.PROOF);
    verifyProof(answer, "initiator");
  }

  private void verifyProof(Message message, String role) {
    if (!MessageDigest.isEqual(computeProof(role), Arrays.copyOf(message.payload(), PROOF_BYTES))) {
      throw new DeltaspanException(
          ErrorCode.UNAUTHORIZED, "the peer has different cluster credentials");
    }
  }

  private byte[] computeProof(String role) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      byte[] secret = credentials.clusterSecret().getBytes(StandardCharsets.UTF_8);
      mac.init(new SecretKeySpec(secret, ALGORITHM));
      mac.update(new ByteWriter().putString(role).putString(credentials.clusterId()).toByteArray());
      return mac.doFinal(transcript.toByteArray());
    } catch (GeneralSecurityException failure) {
      throw DeltaspanException.from(failure);
    }
  }

  private static void checkType(Message message, Message.Type expected) {
    if (message.type() != expected) {
      throw new IllegalArgumentException("expected " + expected + ", received " + message.type());
    }
  }

  private static byte[] generateNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return nonce;
  }
}
