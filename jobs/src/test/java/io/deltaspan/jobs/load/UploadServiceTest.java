package io.deltaspan.jobs.load;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.EncodedUpload;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.Upload;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.tables.compression.ZstdBlocks;
import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 receives the uploads, nodes 2 and 3 are the other replica nodes, and node 1 reads. */
class UploadServiceTest {
  private static final long ARTIFACT_ID = (1L << 53) - 1;

  @TempDir Path directory;
  private final MemoryNetwork network = new MemoryNetwork();
  private final List<UploadService> services = new ArrayList<>();
  private final List<StorageNode> nodes = new ArrayList<>();
  private final List<Object> releasedIds = new CopyOnWriteArrayList<>();
  private byte[] content = new byte[5_000_000];
  private List<Integer> replicaNodeIds = List.of(0, 2, 3);
  private List<StorageNode> spareNodes = List.of();
  private boolean hasHeadroom = true;
  private boolean isExcluded;

  @BeforeEach
  void startServices() {
    new SplittableRandom(1).nextBytes(content);
    ControlPlane control =
        (ControlPlane)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ControlPlane.class},
                (_, method, arguments) -> answerCall(method.getName(), arguments[0]));
    for (int id = 0; id < 4; id++) {
      RpcEndpoint endpoint = network.openEndpoint("node" + id);
      nodes.add(
          new StorageNode(id, "machine" + id, "zone", "node" + id, 0, endpoint.getIncarnation()));
      BlobClient blobs = new BlobClient(endpoint, new BlobStore(directory.resolve("" + id)));
      services.add(new UploadService(blobs, () -> control, "secret", 64 << 20));
    }
  }

  private @Nullable Object answerCall(String methodName, Object argument) {
    switch (methodName) {
      case "openUpload" -> {
        if (isExcluded && !argument.equals(Upload.ANY_NODE_ID)) {
          return new Upload.Grant(0, List.of(), List.of());
        }
        return new Upload.Grant(
            ARTIFACT_ID, replicaNodeIds.stream().map(nodes::get).toList(), spareNodes);
      }
      case "getArtifacts" -> {
        int[][] groups = {replicaNodeIds.stream().mapToInt(id -> id).toArray()};
        PlacementTable table = new PlacementTable(ARTIFACT_ID, 0, new int[] {3}, groups);
        return List.of(new ArtifactRecord(ARTIFACT_ID, 3, false, table, Map.of(), null));
      }
      case "releaseUpload" -> releasedIds.add(argument);
      default -> {
        if (!hasHeadroom) {
          throw new DeltaspanException(ErrorCode.BUSY, "no headroom");
        }
      }
    }
    return null;
  }

  private UploadedChunk uploadContent(int maxCopyCount) {
    return services.getFirst().acceptUpload(new ByteArrayInputStream(content), maxCopyCount, 0);
  }

  private byte[] readFrom(UploadedChunk chunk, int offset, Integer... readableIds) {
    byte[] bytes = new byte[content.length - offset];
    services
        .get(1)
        .createReader(Stream.of(readableIds).collect(Collectors.toMap(id -> id, nodes::get)))
        .readFully(chunk, offset, ByteBuffer.wrap(bytes));
    return bytes;
  }

  private Path resolveBlobFile(int nodeId, int partIndex) {
    return directory.resolve("%d/%d-%d.blob".formatted(nodeId, ARTIFACT_ID, partIndex));
  }

  private static void assertFailsWith(ErrorCode code, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            DeltaspanException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }

  @ParameterizedTest
  @ValueSource(
      ints = {0, 1, 65_535, 65_536, 65_537, (2 << 20) - 1, 2 << 20, (2 << 20) + 1, 4 << 20})
  void storesAsManyPartsAsTheCatalogExpects(int sizeBytes) {
    content = Arrays.copyOf(content, sizeBytes);
    UploadedChunk chunk = uploadContent(Integer.MAX_VALUE);
    assertThat(chunk.sizeBytes()).isEqualTo(sizeBytes);
    assertThat(directory.resolve("3").toFile().list()).hasSize(Upload.countParts(sizeBytes));
    assertThat(readFrom(chunk, sizeBytes / 3, 3))
        .isEqualTo(Arrays.copyOfRange(content, sizeBytes / 3, sizeBytes));
  }

  @Test
  void passesOnOnlyASmallChunkWhileLoadsLeaveTheNodeOut() {
    isExcluded = true;
    replicaNodeIds = List.of(1, 2, 3);
    assertFailsWith(ErrorCode.UNAVAILABLE, () -> uploadContent(Integer.MAX_VALUE));
    content = Arrays.copyOf(content, 32 << 10);
    UploadedChunk chunk = uploadContent(Integer.MAX_VALUE);
    assertThat(chunk.nodeIds()).isEqualTo(replicaNodeIds);
    assertThat(readFrom(chunk, 0, 3)).isEqualTo(content);
  }

  /** Rows of numbers, other text and random bytes take their own kinds of blocks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesTextInFewerBytes(boolean isEncodedByClient) {
    byte[] text =
        ("123456,1234,1\n".repeat(100_000) + "from,to,weight\n".repeat(100_000))
            .getBytes(StandardCharsets.US_ASCII);
    System.arraycopy(text, 0, content, 0, text.length);
    ByteWriter encoded = new ByteWriter();
    EncodedUpload.Encoder encoder = new EncodedUpload.Encoder(ZstdBlocks::compressBlock);
    encoder.encodeBlocks(content, content.length, encoded);
    encoder.finishChunk(encoded);
    UploadedChunk chunk =
        isEncodedByClient
            ? services
                .getFirst()
                .acceptEncodedUpload(
                    new ByteArrayInputStream(encoded.toByteArray()), content.length, 3, 0)
            : uploadContent(3);

    assertThat(chunk.sizeBytes()).isEqualTo(content.length);
    assertThat(services.get(1).identifyUploads(List.of(chunk)).getFirst().sizeBytes())
        .isEqualTo(encoded.getSize())
        .isLessThan(content.length - text.length + text.length / 50);
    assertThat(directory.resolve("3").toFile().list()).hasSize(2);
    assertThat(readFrom(chunk, 70_001, 3))
        .isEqualTo(Arrays.copyOfRange(content, 70_001, content.length));
  }

  @Test
  void refusesAnEncodedChunkOfAnImpossibleSize() {
    for (int decodedBytes : new int[] {0, 100}) {
      assertFailsWith(
          ErrorCode.INVALID_INPUT,
          () ->
              services
                  .getFirst()
                  .acceptEncodedUpload(new ByteArrayInputStream(content), decodedBytes, 3, 0));
    }
    assertFailsWith(
        ErrorCode.INVALID_INPUT,
        () -> services.getFirst().acceptEncodedUpload(InputStream.nullInputStream(), 100, 3, 0));
  }

  @Test
  void readsTheLastIntactCopy() throws IOException {
    UploadedChunk chunk = uploadContent(Integer.MAX_VALUE);
    assertThat(chunk.nodeIds()).containsExactly(0, 2, 3);
    try (FileChannel file = FileChannel.open(resolveBlobFile(0, 2), StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(8), 500_000);
    }
    Files.delete(resolveBlobFile(2, 2));
    assertThat(readFrom(chunk, 0, 0, 1, 2, 3)).isEqualTo(content);
    assertFailsWith(ErrorCode.INPUT_LOST, () -> readFrom(chunk, 0, 0, 1, 2));
    assertFailsWith(ErrorCode.INPUT_LOST, () -> readFrom(chunk, 0, 1));
    network.openEndpoint("node3").close();
    assertFailsWith(ErrorCode.UNAVAILABLE, () -> readFrom(chunk, 0, 0, 1, 2, 3));
  }

  @Test
  void readsACopyThatOnlyTheCatalogNames() {
    UploadedChunk chunk = uploadContent(1);
    assertThat(chunk.nodeIds()).containsExactly(0);
    UploadedChunk moved = new UploadedChunk(chunk.chunkId(), List.of(2), chunk.sizeBytes());
    assertThat(readFrom(moved, 0, 0, 1, 2, 3)).isEqualTo(content);
  }

  @Test
  void countsNoCopyOnAnotherProcessAtTheAddressOfAReplicaNode() {
    BlobStore otherStore = new BlobStore(directory.resolve("other"));
    var _ = new BlobClient(network.openEndpoint("node2"), otherStore);
    spareNodes = List.of(nodes.get(1));
    assertThat(uploadContent(3).nodeIds()).containsExactlyInAnyOrder(0, 1, 3);
    assertThat(otherStore.containsBlob(new BlobId(ARTIFACT_ID, 0))).isFalse();
  }

  @Test
  void releasesAnUploadThatIsRefused() {
    hasHeadroom = false;
    assertFailsWith(ErrorCode.BUSY, () -> uploadContent(3));
    waitUntil("the lease is released", () -> releasedIds.contains(ARTIFACT_ID));
  }

  @Test
  void refusesAChunkBeyondTheLimit() {
    content = new byte[UploadedChunk.MAX_SIZE_BYTES + 1];
    assertFailsWith(ErrorCode.TOO_LARGE, () -> uploadContent(1));
  }

  @Test
  void refusesUploadsToANodeThatLoadsLeaveOut() {
    replicaNodeIds = List.of();
    assertFailsWith(ErrorCode.UNAVAILABLE, () -> uploadContent(3));
    assertThat(directory.resolve("0")).isEmptyDirectory();
  }

  @Test
  void identifiesNoChunkByAGuessedIdOrAnotherSize() {
    UploadedChunk chunk = uploadContent(1);
    String guessedId = new ChunkIds("guess").createId(ARTIFACT_ID, chunk.sizeBytes(), 0);
    List<UploadedChunk> chunks =
        List.of(
            chunk,
            new UploadedChunk(guessedId, List.of(0), chunk.sizeBytes()),
            new UploadedChunk(chunk.chunkId(), List.of(0), chunk.sizeBytes() - 1));
    assertThat(services.get(1).identifyUploads(chunks))
        .extracting(Upload::artifactId)
        .containsExactly(ARTIFACT_ID, 0L, 0L);
    services.get(1).releaseChunk(guessedId);
    assertThat(releasedIds).doesNotContain(ARTIFACT_ID);
  }
}
