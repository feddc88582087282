package io.deltaspan.server.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.DashboardTokenRequest;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AuthenticatorTest {
  @Test
  void expiresADashboardTokenByTheLeadersClock() {
    AtomicLong leaderMillis = new AtomicLong(1_000_000);
    ControlPlane control =
        (ControlPlane)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ControlPlane.class},
                (_, _, _) -> leaderMillis.get());
    ClusterCredentials credentials = ClusterCredentials.generate();
    Authenticator authenticator = new Authenticator(control, credentials);
    String token =
        authenticator
            .createDashboardToken(new DashboardTokenRequest(null), "ana", credentials.clientToken())
            .token();

    leaderMillis.addAndGet(3_599_999);
    assertThat(authenticator.authenticateToken(token, () -> "").user()).isEqualTo("ana");
    leaderMillis.incrementAndGet();
    assertThatThrownBy(() -> authenticator.authenticateToken(token, () -> ""))
        .hasMessageContaining("has expired");
    leaderMillis.set(0);
    assertThatThrownBy(() -> authenticator.authenticateToken(token, () -> ""))
        .hasMessageContaining("has expired");
  }
}
