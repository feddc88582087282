package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LongSourceListTest {
  private static final int SOURCE_COUNT = 20_000;
  private static final int VERIFICATION_COUNT = 24;
  private static final int ID_BYTES = 150;

  /** Each list takes 6 MB, of a heap of 256 MiB. */
  @Test
  @Timeout(400)
  void completesOrRefusesEachJobWithoutExhaustingAHeap() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<String> ids = Stream.generate(() -> createId(random)).limit(SOURCE_COUNT).toList();
    String ring =
        IntStream.range(0, SOURCE_COUNT)
            .mapToObj(index -> ids.get(index) + "," + ids.get((index + 1) % SOURCE_COUNT) + ",1\n")
            .collect(Collectors.joining("", "source,target,weight\n", ""));
    try (TestCluster cluster = new TestCluster("long-source-lists", "--memory-per-node=256m")) {
      DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
      String name = cluster.loadText(ring, "--undirected", "--wait-for-index");
      SsspRequest request = new SsspRequest(name, ids, null, false);
      List<Job> jobs = new ArrayList<>();
      for (int round = 0; round < 6; round++) {
        jobs.addAll(submitConcurrently(8, () -> client.submitSssp(request)));
      }
      assertThat(jobs).isNotEmpty();
      for (Job job : jobs) {
        // From any vertex of a ring of 2k unit edges, the distances add up to k * k.
        assertThat(client.awaitCompletion(job, ProgressListener.NONE).summary().sources())
            .hasSize(SOURCE_COUNT)
            .extracting(Job.SourceSummary::distanceSum)
            .containsOnly(Integer.toString(SOURCE_COUNT * SOURCE_COUNT / 4));
      }
      assertBoundsVerifications(client, jobs.getFirst(), ids.getFirst());
      for (LocalNode node : cluster.getLauncher().getNodes()) {
        assertThat(node.isRunning()).isTrue();
        assertThat(Files.readAllLines(node.getLogFile()))
            .noneMatch(line -> line.contains("OutOfMemoryError"));
      }
    }
  }

  /** Every stage of a verification holds the details of the job that it checks. */
  private static void assertBoundsVerifications(DeltaspanClient client, Job search, String source) {
    VerifyRequest request = new VerifyRequest(search.jobId(), List.of(source));
    List<Job> accepted = submitConcurrently(VERIFICATION_COUNT, () -> client.submitVerify(request));
    assertThat(accepted).hasSizeBetween(1, VERIFICATION_COUNT - 1);
    for (Job job : accepted) {
      assertThat(client.awaitCompletion(job, ProgressListener.NONE).summary().valid()).isTrue();
    }
  }

  private static List<Job> submitConcurrently(int count, Supplier<Job> submission) {
    return Stream.generate(
            () ->
                CompletableFuture.supplyAsync(
                    () -> submitUnlessBusy(submission), Thread::startVirtualThread))
        .limit(count)
        .toList()
        .stream()
        .flatMap(pending -> pending.join().stream())
        .toList();
  }

  private static String createId(SplittableRandom random) {
    byte[] bytes = new byte[ID_BYTES];
    random.nextBytes(bytes);
    return "d" + HexFormat.of().formatHex(bytes);
  }

  private static Optional<Job> submitUnlessBusy(Supplier<Job> submission) {
    try {
      return Optional.of(submission.get());
    } catch (DeltaspanException refusal) {
      assertThat(refusal.getCode()).as(refusal.getMessage()).isEqualTo(ErrorCode.BUSY);
      return Optional.empty();
    }
  }
}
