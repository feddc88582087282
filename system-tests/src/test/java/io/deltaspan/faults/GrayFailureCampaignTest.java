package io.deltaspan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.faults.FaultyCluster.LinkRule;
import io.deltaspan.tables.generate.GraphGenerator;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Impairs one machine after another on real processes. No run may fail or change its result, and
 * the status must name the impaired machine and the reason, and no other machine.
 */
class GrayFailureCampaignTest {
  private static final int SCALE = 16;

  private FaultyCluster cluster;
  private DeltaspanClient client;
  private Job.Summary expectedSummary;
  private final Set<String> impairedMachines = new HashSet<>();

  @BeforeEach
  void startCluster() {
    Path directory = Path.of("target", "fault-test", "gray-failures").toAbsolutePath();
    TemporaryCluster.deleteRecursively(directory);
    cluster = new FaultyCluster(directory, 1);
    cluster.listNodes().forEach(cluster::startNode);
    FaultyCluster.awaitValue("full redundancy", cluster::findVotersAtFullRedundancy);
    cluster.listNodes().forEach(cluster::awaitJoin);
    client = cluster.createClient("ana", DeltaspanClient.DEFAULT_RETRY_TIMEOUT);
    awaitJob(client.submitGenerate(new GenerateRequest("roads", "transport", SCALE, 1)));
    expectedSummary = runDepots();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void completesRunsAndNamesEachFaultyMachine() {
    cluster.dropConnections();
    checkRun();

    List<LocalNode> leader = listMachine(ClusterStatus.Node::leader);
    List<LocalNode> reached =
        cluster.selectNodes(node -> node.voter() && !node.leader()).subList(0, 2);
    List<LocalNode> others =
        cluster.listNodes().stream()
            .filter(node -> !leader.contains(node) && !reached.contains(node))
            .toList();
    cluster.impairLinks(
        FaultyCluster.createCut(leader, others), () -> checkFault(leader, "broken_link"));

    List<LocalNode> nextLeader = listMachine(ClusterStatus.Node::leader);
    cluster.delayDisks(nextLeader, Long.MAX_VALUE, () -> checkFault(nextLeader, "hung_disk"));

    checkLinkFault("bytesPerSecond=500000", "slow_link");
    checkLinkFault("lossPercent=20", "packet_loss");
  }

  private void checkLinkFault(String line, String expectedFault) {
    List<LocalNode> nodes =
        listMachine(node -> !node.leader() && !impairedMachines.contains(node.machine()));
    cluster.impairLinks(
        nodes.stream().map(node -> new LinkRule(node, line)).toList(),
        () -> checkFault(nodes, expectedFault));
  }

  private List<LocalNode> listMachine(Predicate<ClusterStatus.Node> filter) {
    return cluster.listNodes(cluster.selectNodes(filter).getLast().getMachine());
  }

  private void checkFault(List<LocalNode> nodes, String expectedFault) {
    String machine = nodes.getFirst().getMachine();
    impairedMachines.add(machine);
    FaultyCluster.awaitValue(
        expectedFault + " on " + machine,
        () ->
            checkRun().nodes().stream()
                .filter(node -> node.machine().equals(machine) && node.state().equals("excluded"))
                .filter(node -> expectedFault.equals(node.fault()) && !node.leader())
                .findAny());
    checkRun();
  }

  private ClusterStatus checkRun() {
    assertThat(runDepots()).isEqualTo(expectedSummary);
    ClusterStatus status = FaultyCluster.awaitValue("a leader", cluster::findStatus);
    assertThat(status.nodes())
        .filteredOn(node -> node.fault() != null)
        .allMatch(node -> impairedMachines.contains(node.machine()));
    return status;
  }

  private Job.Summary runDepots() {
    List<String> depots =
        LongStream.of(GraphGenerator.create("transport", SCALE, 1).drawDepots(64))
            .mapToObj(Long::toString)
            .toList();
    return awaitJob(client.submitSssp(new SsspRequest("roads", depots, null, false))).summary();
  }

  private Job awaitJob(Job submitted) {
    Job job = client.awaitJob(submitted.jobId(), ProgressListener.NONE);
    assertThat(job.state()).as("%s", job.error()).isEqualTo("complete");
    return job;
  }
}
