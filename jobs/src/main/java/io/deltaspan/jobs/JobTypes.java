package io.deltaspan.jobs;

import io.deltaspan.api.JobSubmission;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The registered job types. Where several match, the first in {@code types} is selected. */
public record JobTypes(List<JobType<?>> types) {
  public JobType<?> getType(JobRequest request) {
    return getType(request.kind(), request.snapshotArtifactId());
  }

  JobType<?> getType(JobKind kind, long snapshotId) {
    return types.stream()
        .filter(type -> type.runsJob(kind, snapshotId))
        .findFirst()
        .orElseThrow(
            () ->
                new DeltaspanException(
                    ErrorCode.INTERNAL, "this node has no job type of the kind " + kind));
  }

  public <T extends JobType<?>> T getType(Class<T> typeClass) {
    return types.stream()
        .filter(typeClass::isInstance)
        .map(typeClass::cast)
        .findFirst()
        .orElseThrow();
  }

  public List<JobKind> listKinds() {
    return types.stream().map(JobType::getKind).distinct().toList();
  }

  /** Submits {@code request} as {@code type}, or else as the first type that accepts it. */
  public JobRecord submitJob(
      JobType<?> type, SubmissionServices services, Caller caller, JobSubmission request) {
    return Stream.concat(Stream.of(type), types.stream())
        .flatMap(candidate -> submitIfAccepted(candidate, services, caller, request).stream())
        .findFirst()
        .orElseThrow();
  }

  private static <R extends JobSubmission> Optional<JobRecord> submitIfAccepted(
      JobType<R> type, SubmissionServices services, Caller caller, JobSubmission request) {
    return Optional.ofNullable(type.getEndpoint())
        .map(JobType.Endpoint::requestClass)
        .filter(requestClass -> requestClass.isInstance(request))
        .map(requestClass -> requestClass.cast(request))
        .filter(type::acceptsRequest)
        .map(accepted -> Submission.submitJob(type, services, caller, accepted));
  }
}
