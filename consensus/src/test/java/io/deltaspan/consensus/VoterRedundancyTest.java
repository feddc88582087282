package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddresses;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five verified voters survive the loss of any two, after damage to files and during changes. */
final class VoterRedundancyTest {
  enum Damage {
    DELETED_DIRECTORY,
    OTHER_VOTERS_DIRECTORY,
    ROLLED_BACK_DIRECTORY,
    REPLACED_SEGMENT,
    DELETED_SEGMENT,
    CORRUPT_SEGMENT,
    DELETED_SNAPSHOT,
    CORRUPT_SNAPSHOT,
    CORRUPT_IDENTITY,
    DELETED_METADATA
  }

  private static final int[] VOTERS = {0, 1, 2, 3, 4};

  private RaftCluster cluster;

  @BeforeEach
  void formCluster(@TempDir Path root) {
    cluster = new RaftCluster(root);
    // A snapshot or a new segment could make the damaged file obsolete.
    cluster.disableCompaction();
    cluster.formCluster(7);
    cluster.commitCommands(3);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void damagedVoterDoesNotCountUntilItHasANewLog() throws IOException {
    int offset = 0;
    for (Damage damage : Damage.values()) {
      int index = (cluster.awaitLeader().index() + offset++) % VOTERS.length;
      List<Object> damaged = identifyLog(index);
      injectDamage(index, damage);
      waitUntil("redundancy is full", cluster::hasFullRedundancy);
      assertThat(identifyLog(index)).as("%s", damage).isNotEqualTo(damaged);
      cluster.awaitVoters(VOTERS);
    }
    assertSurvivesRestartWithout(0, 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETED_DIRECTORY", "CORRUPT_SNAPSHOT"})
  void allVotersRestoreTheirLogsFromMemory(Damage damage) throws IOException {
    for (int index : VOTERS) {
      injectDamage(index, damage);
    }
    cluster.commitCommands(3);
    waitUntil("redundancy is full", cluster::hasFullRedundancy);
    assertSurvivesRestartWithout(3, 4);
  }

  /** Ratis replaces the file before it updates its copy of the term. */
  @Test
  void termThatIsBeingStoredIsNoDamage() throws IOException {
    int index = (cluster.awaitLeader().index() + 1) % VOTERS.length;
    List<Object> expected = identifyLog(index);
    Path metadata = findFile(index, "raft-meta");
    String content = Files.readString(metadata).replace("term=", "term=1");
    DurableFiles.writeFile(metadata, content.getBytes(StandardCharsets.UTF_8));
    cluster.commitCommands(1);
    waitUntil("redundancy is full", cluster::hasFullRedundancy);
    assertThat(identifyLog(index)).isEqualTo(expected);
  }

  @Test
  void damagedPromiseIsWrittenAgain() throws IOException {
    Path promise = findFile(1, "promise");
    byte[] expected = Files.readAllBytes(promise);
    flipByte(promise, 6);
    waitUntil("the promise is repaired", () -> Arrays.equals(readBytes(promise), expected));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoVotersCanBeLostAsSoonAsAReplacementCounts(boolean restarts) throws IOException {
    RaftCluster.Node leader = cluster.awaitLeader();
    int[] order = IntStream.range(0, 5).map(offset -> (leader.index() + offset) % 5).toArray();
    cluster.killNodes(order[4]);
    List<String> voters = getAddresses(order[0], order[1], order[2], order[3], 5);
    AtomicReference<CompletableFuture<Void>> change =
        new AtomicReference<>(leader.log().changeVoters(voters));
    waitUntil(
        "redundancy is full",
        () -> {
          // An election ends a change, which the next leader then requests again.
          if (change.get().isCompletedExceptionally()) {
            change.set(cluster.awaitLeader().log().changeVoters(voters));
          }
          return cluster.hasFullRedundancy();
        });
    cluster.killNodes(order[0], order[1]);
    if (restarts) {
      cluster.killNodes(order[2], order[3], 5);
      // The replaced voter returns with its old log and configuration.
      cluster.startNodes(order[4], order[2], order[3], 5);
      cluster.acceptAbsentVoters(5);
    }
    cluster.commitCommands(1);
    cluster.assertNoCommandLost();
  }

  /** A leader gives a new log a new member id; a recovery gives it a new generation. */
  private List<Object> identifyLog(int index) {
    VoterReport.ServerStatus server = cluster.surveyNode(index).server();
    return List.of(server.member(), server.history());
  }

  private void assertSurvivesRestartWithout(int first, int second) throws IOException {
    cluster.killNodes(VOTERS);
    cluster.wipeDisk(first);
    cluster.wipeDisk(second);
    cluster.startNodes(VOTERS);
    cluster.commitCommands(1);
    cluster.assertNoCommandLost();
  }

  private void injectDamage(int index, Damage damage) throws IOException {
    switch (damage) {
      case DELETED_DIRECTORY -> cluster.wipeDisk(index);
      case OTHER_VOTERS_DIRECTORY ->
          cluster.restoreDisk(index, cluster.backUpDisk((index + 1) % 5));
      case ROLLED_BACK_DIRECTORY -> {
        Path backup = cluster.backUpDisk(index);
        awaitNewEntry(index);
        cluster.restoreDisk(index, backup);
      }
      case REPLACED_SEGMENT -> {
        Path segment = prepareSegment(index);
        Path copy = Files.copy(segment, segment.resolveSibling("copy"));
        Files.move(copy, segment, StandardCopyOption.REPLACE_EXISTING);
        cluster.commitCommands(1);
      }
      case DELETED_SEGMENT -> Files.delete(prepareSegment(index));
      case CORRUPT_SEGMENT -> flipByte(prepareSegment(index), 12);
      case DELETED_SNAPSHOT -> Files.delete(findFile(index, "snapshot\\.\\d+_\\d+"));
      case CORRUPT_SNAPSHOT -> flipByte(findFile(index, "snapshot\\.\\d+_\\d+"), 40);
      case CORRUPT_IDENTITY -> flipByte(findFile(index, "identity"), 40);
      case DELETED_METADATA -> Files.delete(findFile(index, "raft-meta"));
    }
  }

  /** Returns the open segment, once it has an entry that no snapshot covers. */
  private Path prepareSegment(int index) throws IOException {
    awaitNewEntry(index);
    return findFile(index, "log_inprogress_.*");
  }

  private void awaitNewEntry(int index) {
    cluster.commitCommands(1);
    cluster.awaitEqualStates(index);
  }

  private Path findFile(int index, String namePattern) throws IOException {
    return cluster.listFiles(index).stream()
        .filter(file -> file.getFileName().toString().matches(namePattern))
        .findFirst()
        .orElseThrow();
  }

  private static void flipByte(Path file, int offset) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(offset);
      int value = content.read();
      content.seek(offset);
      content.write(value ^ 1);
    }
  }

  private static byte[] readBytes(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
