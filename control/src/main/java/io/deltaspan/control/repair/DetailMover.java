package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import io.deltaspan.common.Json;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.catalog.ArtifactCommit;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.membership.Exclusions;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.protocol.TaskGroup;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.StorageNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;

/**
 * Moves the details of complete jobs from the catalog into blobs, one artifact per job. Like a
 * stage, a move gets a new artifact id from the log, and commits once all copies are durable; until
 * then the catalog keeps the details.
 */
public record DetailMover(
    LeaderContext context,
    Membership membership,
    InventoryCollector inventories,
    ArtifactPublisher publisher,
    StageDriver driver) {
  /** Collects the jobs of this long into one batch, which costs two log entries. */
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private static final int MAX_BATCH_JOBS = 64;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  public void start() {
    context.tasks().startLoop("details", new Signal(), INTERVAL, this::moveBacklog);
  }

  private void moveBacklog() {
    while (!context.tasks().isClosed()) {
      List<JobEntry> batch = context.catalog().listUnmovedJobs(MAX_BATCH_JOBS, MAX_BATCH_BYTES);
      List<Member> replicaNodes =
          Exclusions.removeExcluded(
              membership.getMembers().values().stream()
                  .filter(member -> member.isUp() && member.getUsableBytes() > 0)
                  .toList(),
              context.catalog().getSettings().countReplicas());
      if (batch.isEmpty()
          || Member.countMachines(replicaNodes) < context.catalog().getSettings().countReplicas()
          || !moveBatch(batch, replicaNodes)
          || context.catalog().countUnmovedJobs() < MAX_BATCH_JOBS / 4) {
        return;
      }
    }
  }

  /** Returns whether every write succeeded. */
  private boolean moveBatch(List<JobEntry> batch, List<Member> replicaNodes) {
    List<byte[]> summaries = batch.stream().map(entry -> driver.summarizeJob(entry.job())).toList();
    List<String> jobIds = batch.stream().map(entry -> entry.status().jobId()).toList();
    long[] artifactIds =
        Json.fromTree(context.commitCommand(new Command.OpenDetails(jobIds)), long[].class);
    List<StorageNode> nodes =
        replicaNodes.stream().map(each -> each.entry().toStorageNode()).toList();
    List<Future<PartPlacement>> writes = new ArrayList<>();
    for (int index = 0; index < batch.size(); index++) {
      writes.add(
          publisher.writeStandalone(
              artifactIds[index], batch.get(index).job().details().encodeBlob(), nodes));
    }
    WrittenCopies copies = new WrittenCopies(replicaNodes);
    List<Integer> writtenIndexes = new ArrayList<>();
    for (int index = 0; index < batch.size(); index++) {
      try {
        copies.addBlob(new BlobId(artifactIds[index], 0), Futures.awaitResult(writes.get(index)));
        writtenIndexes.add(index);
      } catch (DeltaspanException failure) {
        TaskGroup.logFailure("details", failure);
      }
    }
    publisher.confirmer().confirmCopies(List::of, copies, 0);
    List<Command.DetailsBlob> written = new ArrayList<>();
    for (int index : writtenIndexes) {
      long artifactId = artifactIds[index];
      ArtifactCommit artifact =
          ArtifactPublisher.describeStandalone(
              artifactId, copies.getPlacement(new BlobId(artifactId, 0)));
      written.add(
          new Command.DetailsBlob(jobIds.get(index), artifactId, summaries.get(index), artifact));
    }
    context.commitCommand(new Command.CommitDetails(written));
    inventories.recheckReplicaNodes(copies.listReplicaNodes());
    return written.size() == batch.size();
  }
}
