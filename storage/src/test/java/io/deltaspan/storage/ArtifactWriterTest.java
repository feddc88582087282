package io.deltaspan.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.PeerUnreachableException;
import io.deltaspan.transport.rpc.RpcMethod;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArtifactWriterTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "UNAVAILABLE,UNAVAILABLE",
    "INSUFFICIENT_CAPACITY,UNAVAILABLE",
    "TOO_LARGE,TOO_LARGE"
  })
  void reportsAFailedWriteAgainstItsNodeUnlessThePartIsTooLarge(
      ErrorCode writeCode, ErrorCode expectedCode) {
    String address = "127.0.0.1:0";
    try (var endpoint =
        NettyEndpoint.start(address, address, ClusterCredentials.generate(), false, 1, 1)) {
      BlobClient client = new BlobClient(endpoint, new BlobStore(directory));
      endpoint.register(
          RpcMethod.forBytes("blob.write"),
          _ -> {
            throw new DeltaspanException(writeCode, "injected");
          });
      List<StorageNode> nodes =
          List.of(
              new StorageNode(
                  1, "machine", "zone", endpoint.getAddress(), 0, endpoint.getIncarnation()));
      ArtifactWriter writer = new ArtifactWriter(client, 7, _ -> nodes, nodes, 1024);
      writer.writePart(0, new byte[10]);
      assertThatThrownBy(writer::awaitDurable)
          .isInstanceOfSatisfying(
              DeltaspanException.class,
              failure -> {
                assertThat(failure.getCode()).isEqualTo(expectedCode);
                assertThat(failure instanceof PeerUnreachableException)
                    .isEqualTo(expectedCode == ErrorCode.UNAVAILABLE);
              });
    }
  }
}
