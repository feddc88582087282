package io.deltaspan.jobs.derive;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.SpillStore;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.ingest.derive.ChangeSurvey;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.LoadRequestValidator;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.jobs.load.LoadInputs;
import io.deltaspan.runtime.DiscardingWorker;
import io.deltaspan.runtime.Worker;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.transport.exchange.ExchangeGroup;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the {@link ChangeSurvey} of a small derivation on the node that receives it. */
final class ChangeSurveyor {
  /** Larger files change so many edges that all nodes take part. */
  static final long MAX_INPUT_BYTES = 512 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(ChangeSurveyor.class);
  private static final long BUDGET_BYTES = 16 << 20;
  private static final int MAX_CONCURRENT_SURVEY_COUNT = 4;

  /** Ends the survey of a file that decompresses to far more, or whose nodes are silent. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final LoadInputs inputs;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_SURVEY_COUNT, true);

  ChangeSurveyor(LoadInputs inputs) {
    this.inputs = inputs;
  }

  /** Returns nothing if the change needs all nodes, or its size remains unknown. */
  Optional<ChangeSurvey> surveyChange(
      BaseSnapshot base, LoadRequest request, List<NodeRecord> nodes) {
    if (LoadRequestValidator.hasAbsentShards(request, inputs.imports())) {
      return Optional.empty();
    }
    InputReader.NodeContext context =
        new InputReader.NodeContext(
            inputs.spillDirectory(),
            inputs
                .uploads()
                .createReader(
                    nodes.stream()
                        .filter(node -> node.state() != NodeRecord.State.DOWN)
                        .map(NodeRecord::node)
                        .collect(Collectors.toMap(StorageNode::id, node -> node))),
            inputs.imports(),
            new int[1]);
    // Closing the group stops a survey that has timed out, at its next collective call.
    try (ExchangeGroup group = ExchangeGroup.openLocalGroup(BUDGET_BYTES)) {
      Worker worker = new DiscardingWorker(group.getExchange(0), BUDGET_BYTES);
      return CompletableFuture.supplyAsync(
              () -> runSurvey(worker, base, request, context),
              task -> Thread.ofPlatform().name("change-survey").daemon().start(task))
          .completeOnTimeout(Optional.empty(), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
  }

  private Optional<ChangeSurvey> runSurvey(
      Worker worker, BaseSnapshot base, LoadRequest request, InputReader.NodeContext context) {
    if (!acquirePermit()) {
      return Optional.empty();
    }
    try (MemoryPool.Reservation _ = inputs.memory().reserveBytes(BUDGET_BYTES, TIMEOUT);
        SpillStore store = inputs.spillDirectory().openStore()) {
      return ChangeSurvey.surveyChange(
          worker, LoadMemory.collectBudgets(worker, store), base, request, context);
    } catch (RuntimeException failure) {
      // The job reports invalid input, as it does in larger files.
      if (DeltaspanException.from(failure).getCode() == ErrorCode.INVALID_INPUT) {
        return Optional.of(ChangeSurvey.NONE);
      }
      LOG.info("cannot survey the changes of snapshot {}: {}", request.name(), failure.toString());
      return Optional.empty();
    } finally {
      permits.release();
    }
  }

  /** Gives up with the submission, so that no threads pile up behind surveys that hang. */
  private boolean acquirePermit() {
    try {
      return permits.tryAcquire(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
