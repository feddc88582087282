package io.deltaspan.jobs.load;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.ingest.derive.ChangeSurvey;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.LoadFingerprint;
import io.deltaspan.tables.schema.InputRules;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a load job reads: exactly one of {@code files} and {@code generator} is present.
 *
 * @param importVersions see {@code LoadFingerprint.digestVersions}; as of the submission
 * @param inputRules those of the release that accepted the job; absent before version 3
 * @param survey present for a derivation that runs on few nodes
 */
@JsonIgnoreProperties("base_schema")
public record LoadSpec(
    @Nullable LoadRequest files,
    @Nullable GenerateRequest generator,
    @Nullable Map<String, String> importVersions,
    @Nullable InputRules inputRules,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ChangeSurvey survey) {
  public static LoadSpec forFiles(LoadRequest request, ImportDirectories imports) {
    return new LoadSpec(
        request, null, LoadFingerprint.digestVersions(request, imports), InputRules.CURRENT, null);
  }

  public LoadSpec withSurvey(@Nullable ChangeSurvey newSurvey) {
    return new LoadSpec(files, generator, importVersions, inputRules, newSurvey);
  }

  public static LoadSpec decode(JobRequest request) {
    return request.spec().unpackStrictly(LoadSpec.class);
  }

  /** Fails if the release that accepted the job could have read its files as another graph. */
  public void requireCurrentInputRules() {
    if (files != null && inputRules != InputRules.CURRENT) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "an earlier release accepted the job, under other input rules; submit it again");
    }
  }

  public List<UploadedChunk> listUploads() {
    return Stream.ofNullable(files)
        .flatMap(request -> request.files().stream())
        .flatMap(file -> Stream.ofNullable(file.chunks()).flatMap(List::stream))
        .toList();
  }
}
