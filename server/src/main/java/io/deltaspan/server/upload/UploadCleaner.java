package io.deltaspan.server.upload;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.server.step.NodeStepDriver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the deletion of a load's uploads when its job has ended. The step driver needs this object
 * before the control plane exists, hence the futures.
 */
public record UploadCleaner(
    CompletableFuture<NodeStepDriver> stepDriver, CompletableFuture<ControlPlane> controlPlane) {
  private static final Logger LOG = LoggerFactory.getLogger(UploadCleaner.class);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);

  public void scheduleDeletion(String jobId, Runnable deletion) {
    Thread.ofPlatform()
        .name("upload-cleaner")
        .daemon()
        .start(
            () -> {
              if (awaitJobEnd(jobId)) {
                deletion.run();
              }
            });
  }

  /** Returns false if the job's state is unknown. */
  private boolean awaitJobEnd(String jobId) {
    try {
      // Long polls from every node would occupy the leader's handlers during the whole step.
      stepDriver.join().awaitSteps(jobId);
      while (!controlPlane.join().awaitJobStatus(jobId, POLL_TIMEOUT).state().isTerminal()) {
        LOG.debug("job {} is still running", jobId);
      }
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.NOT_FOUND) {
        LOG.info("the uploads of job {} are left to expire: {}", jobId, failure.getMessage());
        return false;
      }
    }
    return true;
  }
}
