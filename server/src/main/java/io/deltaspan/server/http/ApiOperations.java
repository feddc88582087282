package io.deltaspan.server.http;

import static io.deltaspan.server.http.ApiOperation.describeOperation;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Distance;
import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.Health;
import io.deltaspan.api.Identity;
import io.deltaspan.api.Job;
import io.deltaspan.api.JobTrace;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.ScrapeTarget;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.api.Token;
import io.deltaspan.api.TokenRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.api.VerifyRequest;
import java.util.List;
import java.util.Locale;

/** What the OpenAPI document says about each route. */
final class ApiOperations {
  static final List<ApiOperation> ALL =
      List.of(
          describeOperation("GET /v1/health", "getHealth", "Succeeds while the process serves.")
              .withResponse(Health.class),
          describeOperation(
                  "GET /v1/ready", "getReadiness", "Succeeds while the node hears from a leader.")
              .withResponse(Health.class),
          describeOperation("GET /v1/openapi.json", "getDescription", "This document.")
              .withContent("application/json"),
          describeOperation(
                  "GET /v1/identity", "getIdentity", "The user and role of the request's token.")
              .withResponse(Identity.class),
          describeOperation(
                  "GET /v1/cluster", "getCluster", "The nodes and the health of the replicas.")
              .withResponse(ClusterStatus.class),
          describeOperation(
              "POST /v1/nodes/{node_id}/drain",
              "drainNode",
              "Starts to move a node's data and duties to the others."),
          describeOperation(
                  "POST /v1/uploads?[copies]",
                  "uploadChunk",
                  "Stores a piece of an input file for a load, on as many machines as a snapshot unless copies is lower.")
              .withBody(byte[].class)
              .withResponse(UploadedChunk.class),
          describeSubmission("Load", LoadRequest.class, "Loads files as a snapshot."),
          describeSubmission("Generate", GenerateRequest.class, "Generates a snapshot."),
          describeSubmission("Sssp", SsspRequest.class, "Computes all distances from sources."),
          describeSubmission("Mst", MstRequest.class, "Computes the minimum spanning forest."),
          describeSubmission("Verify", VerifyRequest.class, "Checks a result by certificate."),
          describeOperation(
                  "GET /v1/jobs", "listJobs", "All jobs in order of submission, without summaries.")
              .withResponse(Job[].class),
          describeOperation(
                  "GET /v1/jobs/{job_id}?[wait_millis]",
                  "getJob",
                  "A job, as soon as it has finished or after wait_millis (0 to 60000).")
              .withResponse(Job.class),
          describeOperation(
                  "POST /v1/jobs/{job_id}/cancel",
                  "cancelJob",
                  "Cancels an unfinished job. For its owner or an administrator.")
              .withResponse(Job.class),
          describeOperation(
              "DELETE /v1/jobs/{job_id}",
              "deleteJob",
              "Deletes a finished job and its result. For its owner or an administrator."),
          describeOperation(
                  "GET /v1/jobs/{job_id}/trace", "getTrace", "A job's counters per superstep.")
              .withResponse(JobTrace.class),
          describeOperation(
                  "GET /v1/jobs/{job_id}/distance?source&vertex",
                  "getDistance",
                  "One distance; it is absent if the vertex is unreachable.")
              .withResponse(Distance.class),
          describeOperation(
                  "GET /v1/jobs/{job_id}/path?source&vertex",
                  "getPath",
                  "The edges of a shortest path.")
              .withResponse(ShortestPath.class),
          describeOperation(
                  "POST /v1/jobs/{job_id}/export", "exportResult", "Streams rows of a result.")
              .withBody(ExportRequest.class)
              .withContent("text/csv", "application/vnd.apache.parquet"),
          describeOperation(
                  "POST /v1/jobs/{job_id}/export-piece",
                  "exportPiece",
                  "One piece of an export's plan, as a whole file.")
              .withBody(ExportPiece.class)
              .withContent("text/csv", "application/vnd.apache.parquet"),
          describeOperation(
                  "POST /v1/jobs/{job_id}/server-export?[wait_millis]",
                  "exportOnServer",
                  "Starts or resumes an export to the nodes' export directory. Repeat it until the state is complete.")
              .withBody(ServerExportRequest.class)
              .withResponse(ServerExport.class),
          describeOperation(
                  "POST /v1/jobs/{job_id}/export-plan",
                  "planExport",
                  "The pieces of an export, for a parallel download.")
              .withBody(ExportRequest.class)
              .withResponse(ExportPlan.class),
          describeOperation("GET /v1/snapshots", "listSnapshots", "All snapshots, by name.")
              .withResponse(Snapshot[].class),
          describeOperation("GET /v1/snapshots/{name}", "getSnapshot", "One snapshot.")
              .withResponse(Snapshot.class),
          describeOperation(
              "DELETE /v1/snapshots/{name}",
              "deleteSnapshot",
              "Deletes a snapshot that no result pins. For its owner or an administrator."),
          describeOperation(
                  "POST /v1/tokens", "createToken", "Creates a user's token, and shows it once.")
              .withBody(TokenRequest.class)
              .withResponse(Token.class)
              .withIdempotencyKey(),
          describeOperation("GET /v1/tokens", "listTokens", "All tokens, without their secrets.")
              .withResponse(Token[].class),
          describeOperation(
              "DELETE /v1/tokens/{name}", "revokeToken", "Revokes a token within 5 s."),
          describeOperation("GET /v1/metrics", "getNodeMetrics", "This node's Prometheus metrics.")
              .withContent("text/plain"),
          describeOperation("GET /v1/metrics/cluster", "getClusterMetrics", "Cluster-wide metrics.")
              .withContent("text/plain"),
          describeOperation(
                  "GET /v1/metrics/targets", "listScrapeTargets", "The nodes, for Prometheus.")
              .withResponse(ScrapeTarget[].class));

  private ApiOperations() {}

  private static ApiOperation describeSubmission(String kind, Class<?> bodyType, String summary) {
    return describeOperation(
            "POST /v1/jobs/" + kind.toLowerCase(Locale.ROOT), "submit" + kind, summary)
        .withBody(bodyType)
        .withResponse(Job.class)
        .withIdempotencyKey();
  }
}
