package io.deltaspan.jobs.load;

import io.deltaspan.api.EncodedUpload;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.control.model.Upload;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A chunk id has 40 hexadecimal digits: 14 of the artifact id, 7 of the size, 7 of the size of the
 * stored {@link EncodedUpload} or of 0 for plain content, and 12 of an HMAC of those. Artifact ids
 * are consecutive, so without the HMAC a user could name another's chunk.
 */
final class ChunkIds {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int ARTIFACT_DIGITS = 14;
  private static final int SIZE_END = 21;
  private static final int ENCODED_SIZE_END = 28;
  private static final int ID_LENGTH = 40;

  private final SecretKeySpec key;

  ChunkIds(String clusterSecret) {
    key = new SecretKeySpec(encodeText("chunk id\n" + clusterSecret), ALGORITHM);
  }

  String createId(long artifactId, int sizeBytes, int encodedBytes) {
    return appendSignature("%014x%07x%07x".formatted(artifactId, sizeBytes, encodedBytes));
  }

  /**
   * Returns 0 unless {@link #createId} has returned {@code chunkId}, which has 32 digits or more.
   */
  long findArtifactId(String chunkId) {
    String expectedId = appendSignature(chunkId.substring(0, ENCODED_SIZE_END));
    return MessageDigest.isEqual(encodeText(expectedId), encodeText(chunkId))
        ? parseArtifactId(chunkId)
        : 0;
  }

  Upload identifyUpload(UploadedChunk chunk) {
    String chunkId = chunk.chunkId();
    boolean hasSize = Integer.parseInt(chunkId, ARTIFACT_DIGITS, SIZE_END, 16) == chunk.sizeBytes();
    long artifactId = hasSize ? findArtifactId(chunkId) : 0;
    int encodedBytes = artifactId == 0 ? 0 : parseEncodedBytes(chunkId);
    return new Upload(
        chunkId, artifactId, encodedBytes > 0 ? encodedBytes : chunk.sizeBytes(), chunk.nodeIds());
  }

  /** Returns 0 if the chunk is stored as it is. */
  static int parseEncodedBytes(String chunkId) {
    return Integer.parseInt(chunkId, SIZE_END, ENCODED_SIZE_END, 16);
  }

  /** Does not verify the id, so it is only for those of accepted jobs. */
  static long parseArtifactId(String chunkId) {
    return Long.parseLong(chunkId, 0, ARTIFACT_DIGITS, 16);
  }

  private String appendSignature(String prefix) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      String signature = HexFormat.of().formatHex(mac.doFinal(encodeText(prefix)));
      return (prefix + signature).substring(0, ID_LENGTH);
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
