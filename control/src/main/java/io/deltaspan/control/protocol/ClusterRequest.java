package io.deltaspan.control.protocol;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.transport.rpc.RpcMethod;

/**
 * A request to the leader of the generation that the caller follows. After a rebuild or a false
 * confirmation, two catalogs share their credentials, and a node must not use the other one.
 *
 * @param generationId empty if the caller has followed no leader yet
 */
public record ClusterRequest<Q>(String generationId, Q request) {
  /**
   * Returns the form in which {@code method} is sent; a call that a leader takes from any node is
   * not.
   */
  public static <Q, R> RpcMethod<ClusterRequest<Q>, R> wrapMethod(RpcMethod<Q, R> method) {
    RpcMethod.Codec<Q> codec = method.requestCodec();
    return new RpcMethod<>(
        method.name(),
        new RpcMethod.Codec<>(
            wrapped ->
                new ByteWriter()
                    .putString(wrapped.generationId)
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
