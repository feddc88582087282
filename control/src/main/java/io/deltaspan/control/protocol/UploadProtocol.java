package io.deltaspan.control.protocol;

import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;

/** The calls with which the leader lists, copies and deletes the uploaded chunks on a node. */
public final class UploadProtocol {
  /** An uploaded chunk. A file of another size is no copy of it. */
  public record Chunk(String chunkId, int sizeBytes) {}

  /**
   * A node's chunks; {@code expiredIds} are those that nothing has read for hours, and {@code
   * unreadableIds} those that are to be replaced.
   */
  public record Listing(List<Chunk> chunks, List<String> expiredIds, List<String> unreadableIds) {
    public static final Listing EMPTY = new Listing(List.of(), List.of(), List.of());
  }

  /** Has a node make a durable copy from any of {@code sourceAddresses}. */
  public record CopyRequest(Chunk chunk, List<String> sourceAddresses) {
    private static final int BYTES_PER_MILLI = 4 << 10;

    public Duration computeTimeout(Duration minTimeout) {
      return minTimeout.plusMillis(chunk.sizeBytes() / BYTES_PER_MILLI);
    }
  }

  public static final RpcMethod<Boolean, Listing> LIST =
      RpcMethod.forJson("upload.list", Boolean.class, Listing.class);
  public static final RpcMethod<CopyRequest, Boolean> COPY =
      RpcMethod.forJson("upload.copy", CopyRequest.class, Boolean.class);
  public static final RpcMethod<String[], Boolean> DELETE =
      RpcMethod.forJson("upload.delete", String[].class, Boolean.class);

  private UploadProtocol() {}
}
