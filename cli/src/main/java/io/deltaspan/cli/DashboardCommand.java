package io.deltaspan.cli;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.DashboardToken;
import io.deltaspan.api.DashboardTokenRequest;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Print the dashboard's URL. It contains a read-only token that expires.",
    footer = {"%nExample:", "  deltaspan dashboard"})
final class DashboardCommand extends BaseCommand implements Runnable {
  @Option(
      names = "--expires-after",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The lifetime of the token, up to 24h (default: 1h).")
  @Nullable Duration lifetime;

  @Override
  public void run() {
    ClientConfig config = getMain().readConfig();
    DeltaspanClient client = getMain().createClient(config);
    DashboardToken token =
        client.createDashboardToken(
            new DashboardTokenRequest(lifetime == null ? null : lifetime.toSeconds()));
    List<String> liveAddresses =
        client.getClusterStatus().nodes().stream()
            .filter(node -> !node.state().equals("down"))
            .map(ClusterStatus.Node::httpAddress)
            .toList();
    // The configured addresses are the ones known to be reachable from this computer.
    String address =
        config.addresses().stream()
            .filter(liveAddresses::contains)
            .findFirst()
            .orElse(config.addresses().getFirst());
    String scheme = config.certificate() == null ? "http" : "https";
    String url = "%s://%s/#token=%s".formatted(scheme, address, token.token());
    getConsole().printResult(Map.of("url", url, "expires_at", token.expiresAt()), url);
  }
}
