package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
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
    try (ProcessCluster cluster =
        new ProcessCluster("long-source-lists", "--memory-per-node=256m")) {
      DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
      String name = cluster.loadText(formatRing(ids), "--undirected", "--wait-for-index");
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

  /** Each response holds 6 MB of ids until its client reads it; 14 of them exceed the heap. */
  @Test
  @Timeout(400)
  void servesOrRefusesReadsOfDifferentJobsWithoutExhaustingTheHeap() throws IOException {
    List<String> ids =
        IntStream.range(0, 6000).mapToObj(index -> "d".repeat(1000) + index).toList();
    List<Socket> sockets = new ArrayList<>();
    try (ProcessCluster cluster =
        new ProcessCluster(
            "long-source-list-reads",
            "--nodes=1",
            "--fault-tolerance=0",
            "--threads-per-node=2",
            "--memory-per-node=512m")) {
      DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
      String name = cluster.loadText(formatRing(ids), "--undirected", "--wait-for-index");
      List<String> jobIds =
          Stream.generate(() -> client.submitSssp(new SsspRequest(name, ids, null, false)))
              .limit(14)
              .map(job -> client.awaitCompletion(job, ProgressListener.NONE).jobId())
              .toList();
      cluster.getLauncher().kill();
      cluster.startNodes("--memory-per-node=80m");

      List<CompletableFuture<String>> responses = new ArrayList<>();
      for (String jobId : jobIds) {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(4096);
        socket.setSoTimeout(30_000);
        responses.add(
            CompletableFuture.supplyAsync(
                () -> readResponseStart(socket, jobId, cluster.getClientConfig()),
                Thread::startVirtualThread));
      }
      assertThat(responses.stream().map(CompletableFuture::join))
          .anyMatch(response -> response.startsWith("HTTP/1.1 200"))
          .allMatch(
              response ->
                  response.startsWith("HTTP/1.1 200")
                      || response.contains("memory for lists of sources"));
      for (Socket socket : sockets) {
        socket.close();
      }
      for (String jobId : jobIds) {
        assertThat(client.getJob(jobId).summary().sources()).hasSameSizeAs(ids);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** Returns the first 2 KiB of the job's HTTP response, or the failure of the connection. */
  private static String readResponseStart(Socket socket, String jobId, ClientConfig config) {
    URI address = URI.create("//" + config.addresses().getFirst());
    String request =
        "GET /v1/jobs/%s HTTP/1.1\r\nHost: node\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(jobId, config.token());
    try {
      socket.connect(new InetSocketAddress(address.getHost(), address.getPort()));
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readNBytes(2048), StandardCharsets.UTF_8);
    } catch (IOException failure) {
      return failure.toString();
    }
  }

  private static String formatRing(List<String> ids) {
    return IntStream.range(0, ids.size())
        .mapToObj(index -> ids.get(index) + "," + ids.get((index + 1) % ids.size()) + ",1\n")
        .collect(Collectors.joining("", "source,target,weight\n", ""));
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
