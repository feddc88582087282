package io.deltaspan.control.tasks;

import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.time.Duration;

/**
 * The parts of a node that its task stages use.
 *
 * @param writeWindowBytes bounds one stage's content that is written but not yet durable
 * @param probeTimeout the unscaled silence after which the leader declares a node down
 */
public record NodeServices(
    RpcEndpoint endpoint,
    BlobStore store,
    BlobClient blobs,
    TaskExecutor executor,
    int writeWindowBytes,
    Duration probeTimeout) {}
