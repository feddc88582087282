package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A load that is terminated before it becomes a job leaves no chunks on the nodes. */
@Timeout(300)
class InterruptedLoadTest {
  @Test
  void releasesItsChunksOnSigterm() throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(
                "interrupted-load",
                "--nodes=1",
                "--fault-tolerance=0",
                "--threads-per-node=1",
                "--memory-per-node=256m");
        InterceptingProxy proxy =
            new InterceptingProxy(cluster, cluster.getClientConfig().token())) {
      File uploads =
          cluster.getLauncher().getNodes().getFirst().getDataDirectory().resolve("blobs").toFile();
      CompletableFuture<Void> submission = new CompletableFuture<>();
      CompletableFuture<Void> exit = new CompletableFuture<>();
      // The node refuses the request, but the command has ended by then.
      proxy.runBeforeRequest(
          "POST /v1/jobs/load",
          () -> {
            submission.complete(null);
            exit.join();
          });
      Process load =
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "-Xmx128m",
                  "-cp",
                  System.getProperty("java.class.path"),
                  "io.deltaspan.cli.Main",
                  "load",
                  cluster.writeFile("0,1,2\n").toString(),
                  "--name=g",
                  "--directed",
                  "--expected-edge-count=-1",
                  "--config=" + proxy.getConfigFile())
              .start();
      try {
        CompletableFuture.anyOf(submission, load.onExit()).get();
        assertThat(uploads.list()).hasSize(1);
        load.toHandle().destroy();
        assertThat(load.waitFor()).isEqualTo(143);
      } finally {
        load.destroyForcibly();
        exit.complete(null);
      }
      waitUntil("the chunk is deleted", () -> uploads.list().length == 0);
    }
  }
}
