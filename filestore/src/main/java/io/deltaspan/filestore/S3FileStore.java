package io.deltaspan.filestore;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.utils.DateUtils;

/**
 * The objects below a prefix of a bucket. The SDK finds the credentials, the region and the
 * endpoint. A draft is a prefix of its own, from which the server copies the published files.
 */
public final class S3FileStore implements FileStore {
  public static final String SCHEME = "s3://";

  private static final String DRAFT_PREFIX = ".draft-";

  /** A draft exists while it has this file. */
  private static final String DRAFT_MARKER = ".exists";

  private final S3Bucket bucket;

  /** Empty, or ends with a slash. */
  private final String root;

  private final boolean isDraft;

  private S3FileStore(S3Bucket bucket, String root, boolean isDraft) {
    this.bucket = bucket;
    this.root = root;
    this.isDraft = isDraft;
  }

  /** Opens {@code s3://BUCKET/PREFIX} without a request. */
  public static S3FileStore open(String url) {

    Matcher match = Pattern.compile(SCHEME + "([\\w.-]+)(?:/(.*?))?/*").matcher(url);
    if (!match.matches()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "'" + url + "' is not s3://BUCKET/PREFIX");
    }
    return new S3FileStore(new S3Bucket(match.group(1)), "", false)
        .openDirectory(Objects.requireNonNullElse(match.group(2), ""));
  }

  private String resolveKey(String key) {
    FileLocations.splitKey(key);
    return root + key;
  }

  private String resolvePrefix(String prefix) {
    return prefix.isEmpty() ? root : resolveKey(prefix) + "/";
  }

  @Override
  public String getLocation(String key) {
    return bucket.getUrl((root + key).replaceFirst("/$", ""));
  }

  /** {@code prefix} may be empty. An object whose key ends with a slash stands for a directory. */
  @Override
  public List<FileInfo> listFiles(String prefix) throws IOException {
    return listPages(resolvePrefix(prefix), null).stream()
        .flatMap(page -> page.contents().stream())
        .filter(object -> !object.key().endsWith("/"))
        .map(
            object ->
                new FileInfo(object.key().substring(root.length()), object.size(), object.eTag()))
        .sorted(Comparator.comparing(FileInfo::key))
        .toList();
  }

  /**
   * Returns the names of the files and the directories directly below {@code prefix}, which may be
   * empty.
   */
  public List<String> listNames(String prefix) throws IOException {
    String directory = resolvePrefix(prefix);
    return listPages(directory, "/").stream()
        .flatMap(
            page ->
                Stream.concat(
                    page.contents().stream().map(each -> each.key()),
                    page.commonPrefixes().stream().map(each -> each.prefix())))
        .map(key -> key.substring(directory.length()).replaceFirst("/$", ""))
        .toList();
  }

  private List<ListObjectsV2Response> listPages(String keyPrefix, @Nullable String delimiter)
      throws IOException {
    return bucket.sendRequest(
        keyPrefix,
        client ->
            client
                .listObjectsV2Paginator(
                    list -> list.bucket(bucket.getName()).prefix(keyPrefix).delimiter(delimiter))
                .stream()
                .toList());
  }

  @Override
  public Optional<FileInfo> findFile(String key) throws IOException {
    return findObject(key).map(object -> new FileInfo(key, object.contentLength(), object.eTag()));
  }

  /** Without the server's date, a file stays new. */
  @Override
  public Optional<Duration> findAge(String key) throws IOException {
    return findObject(key)
        .map(
            object ->
                object
                    .sdkHttpResponse()
                    .firstMatchingHeader("Date")
                    .map(DateUtils::parseRfc1123Date)
                    .map(date -> Duration.between(object.lastModified(), date))
                    .orElse(Duration.ZERO));
  }

  private Optional<HeadObjectResponse> findObject(String key) throws IOException {
    String objectKey = resolveKey(key);
    try {
      return Optional.of(
          bucket.sendRequest(
              objectKey,
              client -> client.headObject(head -> head.bucket(bucket.getName()).key(objectKey))));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public <T> T readFile(FileInfo file, long offset, ContentReader<T> reader) throws IOException {
    try (InputStream input =
        new S3InputStream(bucket, resolveKey(file.key()), file, offset, file.sizeBytes())) {
      return reader.readContent(input);
    }
  }

  @Override
  public byte[] readRange(FileInfo file, long offset, int length) throws IOException {
    byte[] bytes = new byte[Math.clamp(file.sizeBytes() - offset, 0, length)];
    try (InputStream input =
        new S3InputStream(bucket, resolveKey(file.key()), file, offset, offset + bytes.length)) {
      input.readNBytes(bytes, 0, bytes.length);
    }
    return bytes;
  }

  @Override
  public void writeFile(String key, ContentWriter writer) throws IOException {
    S3OutputStream output = new S3OutputStream(bucket, resolveKey(key));
    try (Closeable _ = output::abortUpload) {
      writer.writeContent(output);
      if (isDraft && findFile(DRAFT_MARKER).isEmpty()) {
        throw new NoSuchFileException(getLocation(""));
      }
      output.commitObject();
    }
  }

  @Override
  public boolean claimFile(String key, byte[] content) throws IOException {
    String objectKey = resolveKey(key);
    try {
      bucket.sendRequest(
          objectKey,
          client ->
              client.putObject(
                  put -> put.bucket(bucket.getName()).key(objectKey).ifNoneMatch("*"),
                  RequestBody.fromBytes(content)));
      return true;
    } catch (S3Bucket.PreconditionException _) {
      // The SDK may have repeated a request that had succeeded.
      return hasContent(key, content);
    }
  }

  @Override
  public void deleteFile(String key) throws IOException {
    deleteObject(resolveKey(key), _ -> {});
  }

  @Override
  public void deleteFile(String key, Runnable onUnansweredRequest) throws IOException {
    S3AttemptTracker.sendRequest(
        settings -> deleteObject(resolveKey(key), settings), onUnansweredRequest);
  }

  private void deleteObject(
      String objectKey, Consumer<AwsRequestOverrideConfiguration.Builder> settings)
      throws IOException {
    bucket.sendRequest(
        objectKey,
        client ->
            client.deleteObject(
                delete ->
                    delete
                        .bucket(bucket.getName())
                        .key(objectKey)
                        .overrideConfiguration(settings)));
  }

  @Override
  public long getAvailableBytes() {
    return Long.MAX_VALUE / 2;
  }

  @Override
  public S3FileStore openDirectory(String prefix) {
    return new S3FileStore(bucket, resolvePrefix(prefix), false);
  }

  @Override
  public void createDirectory(String prefix) {}

  @Override
  public void createDraft(String draftId, String prefix) throws IOException {
    openDirectory(DRAFT_PREFIX + draftId).writeFile(DRAFT_MARKER, _ -> {});
  }

  @Override
  public S3FileStore openDraft(String draftId) {
    return new S3FileStore(bucket, resolvePrefix(DRAFT_PREFIX + draftId), true);
  }

  @Override
  public boolean hasDraft(String draftId) throws IOException {
    return openDraft(draftId).findFile(DRAFT_MARKER).isPresent();
  }

  @Override
  public void publishDraft(
      String draftId, String prefix, List<String> partNames, List<String> manifestNames)
      throws IOException {
    S3FileStore source = openDraft(draftId).openDirectory(prefix);
    S3FileStore target = openDirectory(prefix);
    try (RequestLease lease = new RequestLease(this, DRAFT_PREFIX + draftId)) {
      // Whoever deletes the draft looks for leases afterwards, so this order misses no copy.
      if (!hasDraft(draftId)) {
        throw describeDeletion(prefix);
      }
      ParallelCalls.forEachItem(partNames, name -> target.copyFile(source, name, lease));
      Set<String> copiedNames =
          target.listFiles("").stream().map(FileInfo::key).collect(Collectors.toSet());
      if (!copiedNames.containsAll(partNames) || !hasDraft(draftId)) {
        throw describeDeletion(prefix);
      }
      for (String name : manifestNames) {
        target.copyFile(source, name, lease);
      }
    }
  }

  private DeltaspanException describeDeletion(String prefix) {
    return new DeltaspanException(
        ErrorCode.UNAVAILABLE,
        "files of " + getLocation(prefix) + " were deleted while they were published");
  }

  private void copyFile(S3FileStore source, String key, RequestLease lease) throws IOException {
    lease.renewIfDue();
    S3AttemptTracker.sendRequest(
        settings ->
            bucket.sendRequest(
                resolveKey(key),
                client ->
                    client.copyObject(
                        request ->
                            request
                                .sourceBucket(bucket.getName())
                                .sourceKey(source.resolveKey(key))
                                .destinationBucket(bucket.getName())
                                .destinationKey(resolveKey(key))
                                .overrideConfiguration(settings))),
        lease::recordUnansweredRequest);
  }

  @Override
  public Optional<RequestLease.Status> findPublicationLease(String draftId) throws IOException {
    return RequestLease.findStatus(this, DRAFT_PREFIX + draftId);
  }

  @Override
  public void deleteDraft(String draftId) throws IOException {
    S3FileStore draft = openDraft(draftId);
    draft.deleteFile(DRAFT_MARKER);
    ParallelCalls.forEachItem(draft.listFiles(""), file -> draft.deleteFile(file.key()));
  }

  @Override
  public List<String> listDraftIds() throws IOException {
    String keyPrefix = root + DRAFT_PREFIX;
    return listPages(keyPrefix, "/").stream()
        .flatMap(page -> page.commonPrefixes().stream())
        .map(draft -> draft.prefix().substring(keyPrefix.length()).replaceFirst("/$", ""))
        .toList();
  }
}
