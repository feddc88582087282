package io.deltaspan.transport.connection;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Mutual challenge and response on the cluster secret. Each side contributes a nonce and proves an
 * HMAC of its role and the whole transcript, so a proof can be neither replayed nor reflected.
 */
public final class Handshake {
  static final int MAX_PAYLOAD_BYTES = 512;

  private static final int PROTOCOL_VERSION = 1;
  private static final int NONCE_BYTES = 32;
  private static final String ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ClusterCredentials credentials;
  private final ByteWriter transcript = new ByteWriter();

  public Handshake(ClusterCredentials credentials) {
    this.credentials = credentials;
  }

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
    return FormatVersion.openPart(hello.payload(), "the peer's protocol", PROTOCOL_VERSION)
        .getString();
  }

  Message createChallenge() {
    byte[] nonce = generateNonce();
    transcript.putByteArray(nonce);
    return new Message(Message.Type.CHALLENGE, nonce, computeProof("acceptor"));
  }

  Message answerChallenge(Message challenge) {
    checkType(challenge, Message.Type.CHALLENGE);
    transcript.putByteArray(challenge.header());
    verifyProof(challenge, "acceptor");
    return new Message(Message.Type.PROOF, Message.EMPTY, computeProof("initiator"));
  }

  void verifyAnswer(Message answer) {
    checkType(answer, Message.Type.PROOF);
    verifyProof(answer, "initiator");
  }

  private void verifyProof(Message message, String role) {
    if (!MessageDigest.isEqual(computeProof(role), message.payload())) {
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
