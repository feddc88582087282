package io.deltaspan.cli;

import io.deltaspan.api.CatalogRebuild;
import io.deltaspan.api.ClusterRecovery;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LocalFiles;
import io.deltaspan.server.NodeServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@link ClusterCommand} that docs/backup-and-recovery.md describes. */
@Command
abstract class RecoveryCommands extends BaseCommand {
  @Command(
      name = "recover",
      description =
          "End the wait for absent voters, which 'cluster status' names. Needs the root token. Read docs/backup-and-recovery.md first.",
      footer = {"%nExample:", "  deltaspan cluster recover --accept-absent-voters"})
  void recoverCluster(
      @Option(
              names = "--accept-absent-voters",
              required = true,
              description =
                  "Confirm that those voters are gone for good, not only late or cut off.")
          boolean acceptsAbsentVoters) {
    DeltaspanClient client = createClient();
    ClusterRecovery plan = client.planRecovery();
    ClusterRecovery recovery = acceptsAbsentVoters ? client.acceptAbsentVoters(plan) : plan;
    getConsole()
        .printResult(
            recovery,
            (acceptsAbsentVoters ? "recovered without" : "waiting for")
                + " the voters "
                + String.join(", ", recovery.absentVoters()));
  }

  @Command(
      name = "rebuild",
      description =
          "Last resort when no leader can be elected: form a new cluster from the running nodes and the best log among them, at any addresses. Deletes nothing; needs the root token. Read docs/backup-and-recovery.md first.",
      footer = {
        "%nExample:",
        "  deltaspan cluster rebuild --dry-run",
        "  deltaspan cluster rebuild"
      })
  void rebuildCatalog(
      @Option(names = "--dry-run", description = "Only show which nodes have a log.")
          boolean dryRun) {
    CatalogRebuild rebuild = createClient().rebuildCatalog(dryRun);
    getConsole()
        .printResult(
            rebuild,
            ("found logs on %s; %s the catalog from that of %s%nrecent commits may be missing, so jobs and garbage collection stay suspended"
                    + " until 'deltaspan cluster resume', and named tokens must be created again with 'deltaspan token create NAME --inherit'")
                .formatted(
                    String.join(", ", rebuild.logAddresses()),
                    dryRun ? "would rebuild" : "rebuilt",
                    rebuild.sourceAddress()));
  }

  @Command(
      name = "detach",
      description =
          "Take the data directories of stopped nodes out of their cluster, so that they can join a rebuilt one or be rebuilt beside the original. Deletes nothing.",
      footer = {"%nExample:", "  deltaspan cluster detach /var/lib/deltaspan"})
  void detachNodes(
      @Parameters(paramLabel = "DIR", arity = "1..*", description = "A node's data directory.")
          List<Path> directories) {
    for (Path directory : directories) {
      try {
        NodeServer.detachNode(directory);
      } catch (IOException failure) {
        throw LocalFiles.describeFailure("cannot detach " + directory, failure);
      }
    }
    getConsole()
        .printResult(
            Map.of("detached_count", directories.size()),
            "detached " + directories.size() + " data directories");
  }

  @Command(
      name = "resume",
      description =
          "Accept the commits that a rebuild or recovery has lost: jobs and garbage collection continue.",
      footer = {"%nExample:", "  deltaspan cluster resume"})
  void resumeCluster() {
    DeltaspanClient client = createClient();
    client.resumeCluster();
    printStatus(client);
  }

  void printStatus(DeltaspanClient client) {
    ClusterStatus status = client.getClusterStatus();
    getConsole().printResult(status, TextFormats.formatCluster(status));
  }
}
