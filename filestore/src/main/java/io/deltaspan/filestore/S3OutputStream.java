package io.deltaspan.filestore;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/** Writes one object, in parts unless it is small. It exists only after {@link #commitObject}. */
final class S3OutputStream extends OutputStream {
  /** An object has at most 10,000 parts, of at least 5 MiB. */
  private static final int PART_BYTES = 8 << 20;

  private final S3Bucket bucket;
  private final String objectKey;
  private final List<CompletedPart> parts = new ArrayList<>();
  private byte[] buffer = new byte[0];
  private int bufferedBytes;
  private @Nullable String uploadId;

  S3OutputStream(S3Bucket bucket, String objectKey) {
    this.bucket = bucket;
    this.objectKey = objectKey;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int start, int length) throws IOException {
    for (int position = start; position < start + length; ) {
      if (bufferedBytes == PART_BYTES) {
        uploadPart();
      }
      int count = Math.min(start + length - position, PART_BYTES - bufferedBytes);
      if (bufferedBytes + count > buffer.length) {
        buffer =
            Arrays.copyOf(
                buffer, Math.clamp(2L * buffer.length, bufferedBytes + count, PART_BYTES));
      }
      System.arraycopy(bytes, position, buffer, bufferedBytes, count);
      bufferedBytes += count;
      position += count;
    }
  }

  private RequestBody createBody() {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(buffer, 0, bufferedBytes),
        bufferedBytes,
        "application/octet-stream");
  }

  /** If the SDK adds a checksum to each part, S3 expects the upload to name it and to list them. */
  private static @Nullable ChecksumAlgorithm selectChecksum(S3Client client) {
    return client.serviceClientConfiguration().requestChecksumCalculation()
            == RequestChecksumCalculation.WHEN_REQUIRED
        ? null
        : ChecksumAlgorithm.CRC32;
  }

  private void uploadPart() throws IOException {
    if (uploadId == null) {
      uploadId =
          bucket
              .sendRequest(
                  objectKey,
                  client ->
                      client.createMultipartUpload(
                          create ->
                              create
                                  .bucket(bucket.getName())
                                  .key(objectKey)
                                  .checksumAlgorithm(selectChecksum(client))))
              .uploadId();
    }
    int partNumber = parts.size() + 1;
    UploadPartResponse part =
        bucket.sendRequest(
            objectKey,
            client ->
                client.uploadPart(
                    upload ->
                        upload
                            .bucket(bucket.getName())
                            .key(objectKey)
                            .uploadId(uploadId)
                            .partNumber(partNumber)
                            .checksumAlgorithm(selectChecksum(client)),
                    createBody()));
    parts.add(
        CompletedPart.builder()
            .partNumber(partNumber)
            .eTag(part.eTag())
            .checksumCRC32(part.checksumCRC32())
            .build());
    bufferedBytes = 0;
  }

  void commitObject() throws IOException {
    if (uploadId == null) {
      bucket.sendRequest(
          objectKey,
          client ->
              client.putObject(put -> put.bucket(bucket.getName()).key(objectKey), createBody()));
      return;
    }
    uploadPart();
    bucket.sendRequest(
        objectKey,
        client ->
            client.completeMultipartUpload(
                complete ->
                    complete
                        .bucket(bucket.getName())
                        .key(objectKey)
                        .uploadId(uploadId)
                        .multipartUpload(upload -> upload.parts(parts))));
    uploadId = null;
  }

  /** Deletes the uploaded parts unless the object has been committed. */
  void abortUpload() throws IOException {
    if (uploadId != null) {
      bucket.sendRequest(
          objectKey,
          client ->
              client.abortMultipartUpload(
                  abort -> abort.bucket(bucket.getName()).key(objectKey).uploadId(uploadId)));
    }
  }
}
