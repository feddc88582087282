package io.deltaspan.transport.rpc;

import io.deltaspan.common.Json;
import java.util.function.Function;

/**
 * A named remote call with the encodings of its request and response.
 *
 * @param isUrgent whether it uses a connection that only such calls share
 * @param acceptsAlias whether it also runs on a node that advertises another address than the
 *     called one, which can be a second name of that node or the outdated name of another
 * @param isBulk whether it uses the bulk connection at any size, which saves a large response the
 *     round trip of its announcement
 */
public record RpcMethod<Q, R>(
    String name,
    Codec<Q> requestCodec,
    Codec<R> responseCodec,
    boolean isUrgent,
    boolean acceptsAlias,
    boolean isBulk) {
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

  public RpcMethod(
      String name,
      Codec<Q> requestCodec,
      Codec<R> responseCodec,
      boolean isUrgent,
      boolean acceptsAlias) {
    this(name, requestCodec, responseCodec, isUrgent, acceptsAlias, false);
  }

  /** Returns a method of another name, for the calls whose responses are expected to be large. */
  public RpcMethod<Q, R> createBulkVariant() {
    return new RpcMethod<>(name + ".bulk", requestCodec, responseCodec, false, acceptsAlias, true);
  }

  /** Returns this method for calls to seeds, whose addresses an operator has written. */
  public RpcMethod<Q, R> allowAliases() {
    return new RpcMethod<>(name, requestCodec, responseCodec, isUrgent, true, isBulk);
  }

  public static <Q, R> RpcMethod<Q, R> forJson(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new RpcMethod<>(name, Codec.forJson(requestType), Codec.forJson(responseType));
  }

  public static RpcMethod<byte[], byte[]> forBytes(String name) {
    return new RpcMethod<>(name, Codec.BYTES, Codec.BYTES);
  }
}
