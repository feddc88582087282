package io.deltaspan.cli;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.client.ClientConfig;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
    description = "Print the dashboard's URL. It contains your token: do not share it.",
    footer = {"%nExample:", "  deltaspan dashboard"})
final class DashboardCommand extends BaseCommand implements Runnable {
  @Override
  public void run() {
    ClientConfig config = getMain().readConfig();
    List<String> liveAddresses =
        getMain().createClient(config).getClusterStatus().nodes().stream()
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
    String url = "%s://%s/#token=%s".formatted(scheme, address, config.token());
    getConsole().printResult(Map.of("url", url), url);
  }
}
