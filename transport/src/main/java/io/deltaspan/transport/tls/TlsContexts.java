package io.deltaspan.transport.tls;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;

/**
 * TLS 1.3 between nodes, on BoringSSL where it loads. Only the cluster's certificate is trusted.
 */
public record TlsContexts(SslContext server, SslContext client) {
  private static final String PROTOCOL = "TLSv1.3";

  /** Returns the context of the HTTP API, whose clients may still speak TLS 1.2. */
  public static SslContext createHttpsContext(ClusterCredentials credentials) {
    try {
      return SslContextBuilder.forServer(
              credentials.parsePrivateKey(), credentials.parseCertificate())
          .protocols(PROTOCOL, "TLSv1.2")
          .build();
    } catch (GeneralSecurityException | SSLException failure) {
      throw ClusterCredentials.describeInvalidKey(failure);
    }
  }

  public static TlsContexts create(ClusterCredentials credentials) {
    try {
      X509Certificate certificate = credentials.parseCertificate();
      return new TlsContexts(
          SslContextBuilder.forServer(credentials.parsePrivateKey(), certificate)
              .trustManager(certificate)
              .protocols(PROTOCOL)
              .build(),
          SslContextBuilder.forClient()
              .trustManager(certificate)
              .endpointIdentificationAlgorithm(null)
              .protocols(PROTOCOL)
              .build());
    } catch (GeneralSecurityException | SSLException failure) {
      throw ClusterCredentials.describeInvalidKey(failure);
    }
  }
}
