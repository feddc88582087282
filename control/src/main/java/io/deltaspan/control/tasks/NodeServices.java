package io.deltaspan.control.tasks;

import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.transport.rpc.RpcEndpoint;

/**
 * The parts of a node that its task stages use.
 *
 * @param writeWindowBytes bounds one stage's content that is written but not yet durable
 */
public record NodeServices(
    RpcEndpoint endpoint,
    BlobStore store,
    BlobClient blobs,
    TaskExecutor executor,
    int writeWindowBytes) {}
