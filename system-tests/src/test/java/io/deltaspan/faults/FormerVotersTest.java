package io.deltaspan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Token;
import io.deltaspan.api.TokenRequest;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The votes of three machines move away. They return cut off, one of them on an old volume. */
class FormerVotersTest {
  @Test
  void formNoSecondClusterAndRejoinAfterTheCutEnds() {
    Path directory = Path.of("target", "fault-test", "former-voters").toAbsolutePath();
    TemporaryCluster.deleteRecursively(directory);
    try (FaultyCluster cluster = new FaultyCluster(directory, 1)) {
      cluster.listNodes().forEach(cluster::startNode);
      List<String> machines = awaitVoters(cluster, List.of()).subList(0, 3);
      List<LocalNode> formerNodes =
          machines.stream().flatMap(machine -> cluster.listNodes(machine).stream()).toList();
      List<LocalNode> otherNodes = new ArrayList<>(cluster.listNodes());
      otherNodes.removeAll(formerNodes);
      otherNodes.add(cluster.getSpareNode());
      List<LocalNode> rolledBack = cluster.listNodes(machines.getLast());
      rolledBack.forEach(DiskFaults::createBackup);
      formerNodes.stream().filter(node -> !rolledBack.contains(node)).forEach(LocalNode::kill);
      cluster.startNode(cluster.getSpareNode());
      awaitVoters(cluster, machines.subList(0, 2));
      rolledBack.forEach(LocalNode::kill);
      awaitVoters(cluster, machines);
      rolledBack.forEach(DiskFaults::restoreBackup);

      DeltaspanClient minority = createClient(cluster, formerNodes);
      DeltaspanClient majority = createClient(cluster, otherNodes);
      cluster.impairLinks(
          FaultyCluster.createCut(formerNodes, otherNodes),
          () -> {
            formerNodes.forEach(cluster::startNode);
            FaultyCluster.awaitValue(
                "a wait of the former voters", () -> FaultyCluster.findRecoveryWait(minority));
            majority.createToken(new TokenRequest("ana", false));
          });

      formerNodes.forEach(cluster::awaitJoin);
      assertThat(minority.listTokens()).extracting(Token::name).containsExactly("ana");
      assertThat(majority.getClusterStatus().collectionSuspension()).isNull();
    }
  }

  private static List<String> awaitVoters(FaultyCluster cluster, List<String> excludedMachines) {
    return FaultyCluster.awaitValue(
        "five voters, none of them on " + excludedMachines,
        () ->
            cluster
                .findVotersAtFullRedundancy()
                .filter(machines -> machines.stream().noneMatch(excludedMachines::contains)));
  }

  private static DeltaspanClient createClient(FaultyCluster cluster, List<LocalNode> nodes) {
    List<String> addresses = nodes.stream().map(LocalNode::getHttpAddress).toList();
    return new DeltaspanClient(
            new ClientConfig(addresses, cluster.getClientConfig().token(), null),
            Duration.ofSeconds(30))
        .failOnRecoveryWait();
  }
}
