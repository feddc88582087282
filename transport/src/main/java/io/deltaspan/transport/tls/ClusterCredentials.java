package io.deltaspan.transport.tls;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.HexFormat;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/**
 * The secrets that all nodes of a cluster share. Peers and clients pin the one self-signed
 * certificate; clients need only it and {@code clientToken}.
 */
public record ClusterCredentials(
    String clusterId,
    String clusterSecret,
    String clientToken,
    String certificatePem,
    String privateKeyPem) {
  private static final int FORMAT_VERSION = 1;
  private static final String VERSION_FIELD = "format_version";

  public ClusterCredentials {
    if (Stream.of(clusterId, clusterSecret, clientToken, certificatePem, privateKeyPem)
        .anyMatch(field -> field == null || field.isBlank())) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "a field of the cluster credentials is missing or empty");
    }
  }

  public static ClusterCredentials generate() {
    SelfSignedCertificate certificate = SelfSignedCertificate.generate();
    return new ClusterCredentials(
        generateToken(8),
        generateToken(32),
        generateToken(32),
        certificate.certificatePem(),
        certificate.privateKeyPem());
  }

  private static String generateToken(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  public static ClusterCredentials read(Path file) {
    byte[] bytes = readBytes(file);
    try {
      JsonNode content = Json.MAPPER.readTree(bytes);
      FormatVersion.check(file.toString(), content.path(VERSION_FIELD).asInt(), FORMAT_VERSION);
      return Json.MAPPER.treeToValue(content, ClusterCredentials.class);
    } catch (IOException | DeltaspanException failure) {
      throw describeInvalidFile(file, failure);
    }
  }

  /** An I/O error is {@code UNAVAILABLE}, so that a service manager starts the node again. */
  private static byte[] readBytes(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException failure) {
      if (failure instanceof NoSuchFileException
          || failure instanceof AccessDeniedException
          || Files.isDirectory(file)) {
        throw describeInvalidFile(file, failure);
      }
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "cannot read " + file + ": " + failure, failure);
    }
  }

  /** Parser messages quote the content, so only the type of the failure is reported. */
  private static DeltaspanException describeInvalidFile(Path file, Exception failure) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT,
        "cannot read %s as cluster credentials of format version %d (%s); copy it again from another node"
            .formatted(file, FORMAT_VERSION, failure.getClass().getSimpleName()));
  }

  /** Replaces {@code file} atomically and durably, with mode 0600. */
  public void write(Path file) {
    byte[] content =
        Json.encode(((ObjectNode) Json.toTree(this)).put(VERSION_FIELD, FORMAT_VERSION));
    try {
      DurableFiles.writeFile(file, content);
    } catch (IOException failure) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "cannot write " + file + ": " + failure, failure);
    }
  }

  /** Returns a context that presents the cluster's certificate. */
  public SSLContext createServerSslContext() {
    try {
      char[] password = new char[0];
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setKeyEntry(
          "deltaspan", parsePrivateKey(), password, new Certificate[] {parseCertificate()});
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException | IOException failure) {
      throw describeInvalidKey(failure);
    }
  }

  static DeltaspanException describeInvalidKey(Exception failure) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT, "invalid cluster certificate or key: " + failure, failure);
  }

  public X509Certificate parseCertificate() throws GeneralSecurityException {
    byte[] content = certificatePem.getBytes(StandardCharsets.US_ASCII);
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(content));
  }

  PrivateKey parsePrivateKey() throws GeneralSecurityException {
    byte[] encoded = Base64.getMimeDecoder().decode(privateKeyPem.replaceAll("-----.*-----", ""));
    return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
  }

  @Override
  public String toString() {
    return "ClusterCredentials[clusterId=" + clusterId + "]";
  }
}
