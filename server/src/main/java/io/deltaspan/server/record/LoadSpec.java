package io.deltaspan.server.record;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.UploadedChunk;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a load job reads: exactly one of {@code files} and {@code generator} is present.
 *
 * @param importVersions see {@code LoadFingerprint.digestVersions}; as of the submission
 */
public record LoadSpec(
    @Nullable LoadRequest files,
    @Nullable GenerateRequest generator,
    @Nullable String importVersions) {
  public List<UploadedChunk> listUploads() {
    return Stream.ofNullable(files)
        .flatMap(request -> request.files().stream())
        .flatMap(file -> Stream.ofNullable(file.chunks()).flatMap(List::stream))
        .toList();
  }
}
