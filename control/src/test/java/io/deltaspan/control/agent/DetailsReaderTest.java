package io.deltaspan.control.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Priority;
import io.deltaspan.control.model.JobDetails;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.StorageNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DetailsReaderTest {
  private static final List<StorageNode> REPLICA_NODES =
      IntStream.range(0, 3)
          .mapToObj(id -> new StorageNode(id, "machine-" + id, null, "node-" + id, 0, ""))
          .toList();

  @ParameterizedTest
  @CsvSource({"1000, 0", "2000000, 8"})
  void readsOneCopyOfLargeDetailsAtATime(int specBytes, int expectedLargeReadCount) {
    PackedJson spec = PackedJson.wrapDeflated(new byte[specBytes]);
    JobRequest request =
        new JobRequest(
            JobKind.SSSP,
            "user",
            "",
            0,
            "g",
            1,
            null,
            null,
            false,
            false,
            0,
            0,
            0,
            spec,
            Priority.NORMAL,
            null);
    byte[] blob = JobDetails.fromRequest(request).encodeBlob();
    AtomicInteger activeCount = new AtomicInteger();
    List<Integer> activeCounts = new CopyOnWriteArrayList<>();
    DetailsReader reader =
        new DetailsReader(
            (_, length, _) -> {
              byte[] prefix = Arrays.copyOf(blob, Math.min(length, blob.length));
              if (prefix.length > 1 << 20) {
                activeCounts.add(activeCount.incrementAndGet());
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
                activeCount.decrementAndGet();
              }
              return prefix;
            },
            136 << 20);

    List<CompletableFuture<JobDetails>> reads =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> reader.readDetails(new BlobId(1, 0), REPLICA_NODES),
                        Thread::startVirtualThread))
            .limit(8)
            .toList();

    assertThat(reads).extracting(read -> read.join().request().spec()).containsOnly(spec);
    assertThat(activeCounts).hasSize(expectedLargeReadCount).allMatch(count -> count == 1);
  }
}
