package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.api.Token;
import io.deltaspan.api.TokenRequest;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Four of five voters miss a rebuild, and then continue the old cluster beside the new one. */
@Timeout(400)
class LateVotersTest {
  @Test
  void clientUsesOneClusterAndEachStatusNamesTheOther() {
    try (ProcessCluster cluster =
        new ProcessCluster("late-voters", "--memory-per-node=256m", "--threads-per-node=1")) {
      LocalCluster launcher = cluster.getLauncher();
      List<LocalNode> nodes = launcher.getNodes();
      List<LocalNode> lateNodes = nodes.subList(1, 5);
      LocalNode source = nodes.getFirst();
      cluster.run("token", "create", "ana").requireSuccess();
      launcher.kill();
      launcher.startNode(source);
      waitUntil("the cluster is rebuilt", () -> cluster.run("cluster", "rebuild").exitCode() == 0);
      cluster.run("cluster", "resume").requireSuccess();
      DeltaspanClient earlyClient = createClient(cluster, nodes);
      earlyClient.createToken(new TokenRequest("bo", false));

      lateNodes.forEach(launcher::startNode);
      DeltaspanClient old = createClient(cluster, lateNodes);
      waitUntil("the old cluster has a leader", () -> catchThrowable(old::listTokens) == null);
      assertThat(old.listTokens()).extracting(Token::name).containsExactly("ana");
      source.setPaused(true);
      assertThatThrownBy(earlyClient::listTokens).hasMessageContaining("belongs to cluster");
      source.setPaused(false);
      assertThat(earlyClient.listTokens()).extracting(Token::name).containsExactly("bo");

      DeltaspanClient rebuilt = createClient(cluster, List.of(source));
      waitUntil("the rebuilt cluster names the old one", () -> namesNodes(rebuilt, lateNodes));
      waitUntil("the old cluster names the rebuilt one", () -> namesNodes(old, List.of(source)));
      for (LocalNode late : lateNodes) {
        waitUntil(
            "a new client is refused",
            () -> catchThrowable(createClient(cluster, List.of(source, late))::listTokens) != null);
      }
      cluster
          .run("token", "create", "cy")
          .requireFailure(2, "two clusters", source.getHttpAddress());
      assertThat(old.listTokens()).extracting(Token::name).containsExactly("ana");

      for (LocalNode late : lateNodes) {
        late.kill();
        cluster.run("cluster", "detach", late.getDataDirectory()).requireSuccess();
      }
      cluster.startNodes();
      waitUntil("the notice ends", () -> !namesNodes(rebuilt, List.of(nodes.getLast())));
      assertThat(createClient(cluster, lateNodes).listTokens())
          .extracting(Token::name)
          .containsExactly("bo");
    }
  }

  private static boolean namesNodes(DeltaspanClient client, List<LocalNode> nodes) {
    String notice = String.valueOf(client.getClusterStatus().forkNotice());
    return nodes.stream().map(LocalNode::getAddress).allMatch(notice::contains);
  }

  private static DeltaspanClient createClient(ProcessCluster cluster, List<LocalNode> nodes) {
    List<String> addresses = nodes.stream().map(LocalNode::getHttpAddress).toList();
    return new DeltaspanClient(
        new ClientConfig(addresses, cluster.getClientConfig().token(), null),
        Duration.ofSeconds(10));
  }
}
