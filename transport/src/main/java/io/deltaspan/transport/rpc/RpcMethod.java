package io.deltaspan.transport.rpc;

import io.deltaspan.common.Json;
import java.util.function.Function;

/**
 * A named remote call with the encodings of its request and response.
 *
 * @param isUrgent whether it uses a connection that only such calls share
 * @param acceptsAlias whether it also runs on a node that advertises another address than the
 *     called one, which can be a second name of that node or the outdated name of another
 */
public record RpcMethod<Q, R>(
    String name,
    Codec<Q> requestCodec,
    Codec<R> responseCodec,
    boolean isUrgent,
    boolean acceptsAlias) {
  /** Converts a value to and from bytes. */
  public record Codec<T>(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
    public static final Codec<byte[]> BYTES = new Codec<>(bytes -> bytes, bytes -> bytes);

    public static <T> Codec<T> forJson(Class<T> type) {
      return new Codec<>(Json::encode, bytes -> Json.decode(bytes, type));
    }
  }

  public RpcMethod(String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
    this(name, requestCodec, responseCodec, false, false);
  }

  /** Returns this method for calls to seeds, whose addresses an operator has written. */
  public RpcMethod<Q, R> allowAliases() {
    return new RpcMethod<>(name, requestCodec, responseCodec, isUrgent, true);
  }

  public static <Q, R> RpcMethod<Q, R> forJson(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new RpcMethod<>(name, Codec.forJson(requestType), Codec.forJson(responseType));
  }

  public static RpcMethod<byte[], byte[]> forBytes(String name) {
    return new RpcMethod<>(name, Codec.BYTES, Codec.BYTES);
  }
}
