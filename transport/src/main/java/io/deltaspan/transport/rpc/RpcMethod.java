package io.deltaspan.transport.rpc;

import io.deltaspan.common.Json;
import java.util.function.Function;

/**
 * A named remote call with the encodings of its request and response.
 *
 * @param isUrgent whether it uses a connection that only such calls share
 */
public record RpcMethod<Q, R>(
    String name, Codec<Q> requestCodec, Codec<R> responseCodec, boolean isUrgent) {
  /** Converts a value to and from bytes. */
  public record Codec<T>(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
    public static final Codec<byte[]> BYTES = new Codec<>(bytes -> bytes, bytes -> bytes);

    public static <T> Codec<T> forJson(Class<T> type) {
      return new Codec<>(Json::encode, bytes -> Json.decode(bytes, type));
    }
  }

  public RpcMethod(String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
    this(name, requestCodec, responseCodec, false);
  }

  public static <Q, R> RpcMethod<Q, R> forJson(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new RpcMethod<>(name, Codec.forJson(requestType), Codec.forJson(responseType));
  }

  public static RpcMethod<byte[], byte[]> forBytes(String name) {
    return new RpcMethod<>(name, Codec.BYTES, Codec.BYTES);
  }
}
