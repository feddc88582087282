package io.deltaspan.control.protocol;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.transport.rpc.RpcMethod;

/**
 * A request to the leader of {@code clusterId}. After a rebuild, two clusters share their
 * credentials and may share addresses, and a node must not use the other one's catalog.
 *
 * @param clusterId empty if the caller belongs to no cluster yet
 */
public record ClusterRequest<Q>(String clusterId, Q request) {
  /** Returns the form in which {@code method} is sent; only registrations are sent as they are. */
  public static <Q, R> RpcMethod<ClusterRequest<Q>, R> wrapMethod(RpcMethod<Q, R> method) {
    RpcMethod.Codec<Q> codec = method.requestCodec();
    return new RpcMethod<>(
        method.name(),
        new RpcMethod.Codec<>(
            wrapped ->
                new ByteWriter()
                    .putString(wrapped.clusterId)
                    .putByteArray(codec.encoder().apply(wrapped.request))
                    .toByteArray(),
            bytes -> {
              ByteReader input = new ByteReader(bytes);
              return new ClusterRequest<>(
                  input.getString(), codec.decoder().apply(input.getByteArray()));
            }),
        method.responseCodec());
  }
}
