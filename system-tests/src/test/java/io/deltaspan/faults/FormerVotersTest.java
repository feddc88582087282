package io.deltaspan.faults;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.api.Token;
import io.deltaspan.api.TokenRequest;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.system.ReadinessTest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The votes of three machines move away. They return cut off, one of them on an old volume. */
class FormerVotersTest {
  private FaultyCluster cluster;
  private List<LocalNode> formerNodes;
  private List<LocalNode> otherNodes;
  private List<LocalNode> commonVoters;
  private DeltaspanClient minority;
  private DeltaspanClient majority;

  @BeforeEach
  void moveThreeVotes() {
    Path directory = Path.of("target", "fault-test", "former-voters").toAbsolutePath();
    TemporaryCluster.deleteRecursively(directory);
    cluster = new FaultyCluster(directory, 1);
    cluster.listNodes().forEach(cluster::startNode);
    List<String> machines = awaitVoters(List.of()).subList(0, 3);
    commonVoters = cluster.selectNodes(node -> node.voter() && !machines.contains(node.machine()));
    formerNodes =
        machines.stream().flatMap(machine -> cluster.listNodes(machine).stream()).toList();
    otherNodes = new ArrayList<>(cluster.listNodes());
    otherNodes.removeAll(formerNodes);
    otherNodes.add(cluster.getSpareNode());
    List<LocalNode> rolledBack = cluster.listNodes(machines.getLast());
    rolledBack.forEach(DiskFaults::createBackup);
    formerNodes.stream().filter(node -> !rolledBack.contains(node)).forEach(LocalNode::kill);
    cluster.startNode(cluster.getSpareNode());
    awaitVoters(machines.subList(0, 2));
    rolledBack.forEach(LocalNode::kill);
    awaitVoters(machines);
    rolledBack.forEach(DiskFaults::restoreBackup);
    minority = createClient(formerNodes);
    majority = createClient(otherNodes);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void formNoSecondClusterAndRejoinAfterTheCutEnds() {
    cluster.impairLinks(
        FaultyCluster.createCut(formerNodes, otherNodes),
        () -> {
          startFormerVoters();
          majority.createToken(new TokenRequest("ana", false));
        });

    formerNodes.forEach(cluster::awaitJoin);
    assertThat(minority.listTokens()).extracting(Token::name).containsExactly("ana");
    assertThat(majority.getClusterStatus().collectionSuspension()).isNull();
  }

  @Test
  void falseConfirmationTakesNoNodeFromThePausedMajority() {
    majority.createToken(new TokenRequest("ana", false));
    FaultyCluster.pauseNodes(
        otherNodes,
        () -> {
          startFormerVoters();
          minority.acceptAbsentVoters(minority.planRecovery());
          minority.createToken(new TokenRequest("bo", false));
          // Without their own leader, these voters get only the probes of the other one.
          commonVoters.forEach(node -> node.setPaused(false));
          waitUntil(
              "the minority has reached the voters",
              () ->
                  reportsFork(minority, commonVoters)
                      || minority.getClusterStatus().nodes().stream()
                              .filter(node -> node.state().equals("up"))
                              .count()
                          > formerNodes.size());
          assertThatThrownBy(() -> createClient(commonVoters, Duration.ZERO).listTokens())
              .hasMessageContaining("another history");
        });
    waitUntil("the majority reports the fork", () -> reportsFork(majority, formerNodes));
    waitUntil("the minority reports the fork", () -> reportsFork(minority, commonVoters));
    waitUntil(
        "the minority refuses requests",
        () -> catchThrowable(createClient(formerNodes, Duration.ZERO)::listTokens) != null);
    assertThat(minority.getClusterStatus().writeRefusal()).contains("refuses requests");
    waitUntil(
        "no node of the minority is ready",
        () ->
            formerNodes.stream()
                .allMatch(node -> ReadinessTest.fetchStatus(node, "/v1/ready") == 503));
    assertThatThrownBy(minority::resumeCluster).hasMessageContaining("has a leader");
    assertAllNodesLeadToTheMajority("ana");

    cluster.killAllNodes();
    Stream.concat(formerNodes.stream(), otherNodes.stream()).forEach(cluster::startNode);
    majority.createToken(new TokenRequest("cy", false));
    waitUntil("the majority reports the fork", () -> reportsFork(majority, formerNodes));
    assertAllNodesLeadToTheMajority("ana", "cy");
    assertThat(
            FaultyCluster.awaitValue(
                "a wait of the former voters", () -> FaultyCluster.findRecoveryWait(minority)))
        .contains("another history");

    majority.resumeCluster();
    formerNodes.forEach(cluster::awaitJoin);
    assertThat(minority.listTokens()).extracting(Token::name).containsExactly("ana", "cy");
    assertThat(majority.getClusterStatus().collectionSuspension()).isNull();
  }

  private void startFormerVoters() {
    formerNodes.forEach(cluster::startNode);
    FaultyCluster.awaitValue(
        "a wait of the former voters", () -> FaultyCluster.findRecoveryWait(minority));
  }

  /** A new client starts at a random address. */
  private void assertAllNodesLeadToTheMajority(String... expectedNames) {
    for (LocalNode node : otherNodes) {
      List<LocalNode> nodes = Stream.concat(formerNodes.stream(), Stream.of(node)).toList();
      assertThat(createClient(nodes).listTokens())
          .extracting(Token::name)
          .containsExactly(expectedNames);
    }
  }

  private static boolean reportsFork(DeltaspanClient client, List<LocalNode> forkedNodes) {
    String notice = String.valueOf(client.getClusterStatus().forkNotice());
    return forkedNodes.stream().map(LocalNode::getAddress).allMatch(notice::contains);
  }

  private List<String> awaitVoters(List<String> excludedMachines) {
    return FaultyCluster.awaitValue(
        "five voters, none of them on " + excludedMachines,
        () ->
            cluster
                .findVotersAtFullRedundancy()
                .filter(machines -> machines.stream().noneMatch(excludedMachines::contains)));
  }

  private DeltaspanClient createClient(List<LocalNode> nodes) {
    return createClient(nodes, Duration.ofSeconds(30));
  }

  private DeltaspanClient createClient(List<LocalNode> nodes, Duration retryTimeout) {
    List<String> addresses = nodes.stream().map(LocalNode::getHttpAddress).toList();
    return new DeltaspanClient(
            new ClientConfig(addresses, cluster.getClientConfig().token(), null), retryTimeout)
        .failOnRecoveryWait();
  }
}
