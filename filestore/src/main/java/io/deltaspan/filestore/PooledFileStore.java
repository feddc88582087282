package io.deltaspan.filestore;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.filestore.FileThreads.Timeout;
import io.deltaspan.filestore.ParallelCalls.Action;
import io.deltaspan.filestore.ParallelCalls.Call;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Makes the calls of a store on {@link FileThreads}, so that a hung location blocks no carrier of
 * virtual threads, and no caller for good. A directory or a draft is opened without I/O, and is a
 * location of its own.
 */
public final class PooledFileStore implements FileStore {
  /** An export has two writers per processor. */
  static final int MAX_LOCATION_THREAD_COUNT =
      Math.max(64, 4 * Runtime.getRuntime().availableProcessors());

  /** As long as a job may make no progress. The job is not retried. */
  private static final Timeout JOB_TIMEOUT =
      new Timeout(Duration.ofMinutes(30), ErrorCode.INTERNAL);

  private static final Timeout REQUEST_TIMEOUT =
      new Timeout(Duration.ofMinutes(1), ErrorCode.UNAVAILABLE);

  private final FileThreads threads;
  private final Timeout timeout;
  private final FileStore base;

  /** The prefix of {@link #base} that this store shows; may be empty. */
  private final String directory;

  PooledFileStore(FileStore base) {
    this(new FileThreads(MAX_LOCATION_THREAD_COUNT), JOB_TIMEOUT, base, "");
  }

  PooledFileStore(FileThreads threads, Timeout timeout, FileStore base, String directory) {
    this.threads = threads;
    this.timeout = timeout;
    this.base = base;
    this.directory = directory;
  }

  /** Returns this store for a client's request, which must not hold its connection for long. */
  public PooledFileStore withRequestTimeout() {
    return new PooledFileStore(threads, REQUEST_TIMEOUT, base, directory);
  }

  private String resolveKey(String key) {
    return directory.isEmpty() || key.isEmpty() ? directory + key : directory + "/" + key;
  }

  private FileStore openBase() {
    return directory.isEmpty() ? base : base.openDirectory(directory);
  }

  /** Outside an opened directory, the first two segments of {@code key} select the location. */
  private <T> T runCall(String key, Call<FileStore, T> call) throws IOException {
    String location = directory.isEmpty() ? key.replaceFirst("^([^/]+/[^/]+)/.*", "$1") : directory;
    return threads.runCall(base.getLocation(location), timeout, () -> call.apply(openBase()));
  }

  private void runAction(String key, Action<FileStore> action) throws IOException {
    var _ =
        runCall(
            key,
            store -> {
              action.accept(store);
              return key;
            });
  }

  @Override
  public String getLocation(String key) {
    return base.getLocation(resolveKey(key));
  }

  @Override
  public List<FileInfo> listFiles(String prefix) throws IOException {
    return runCall(prefix, store -> store.listFiles(prefix));
  }

  @Override
  public Optional<FileInfo> findFile(String key) throws IOException {
    return runCall(key, store -> store.findFile(key));
  }

  @Override
  public <T> T readFile(FileInfo file, long offset, ContentReader<T> reader) throws IOException {
    return runCall(file.key(), store -> store.readFile(file, offset, reader));
  }

  @Override
  public byte[] readRange(FileInfo file, long offset, int length) throws IOException {
    return runCall(file.key(), store -> store.readRange(file, offset, length));
  }

  @Override
  public void writeFile(String key, ContentWriter writer) throws IOException {
    runAction(key, store -> store.writeFile(key, writer));
  }

  @Override
  public boolean claimFile(String key, byte[] content) throws IOException {
    return runCall(key, store -> store.claimFile(key, content));
  }

  @Override
  public void deleteFile(String key) throws IOException {
    runAction(key, store -> store.deleteFile(key));
  }

  @Override
  public void deleteFile(String key, Runnable onUnansweredRequest) throws IOException {
    try {
      runAction(key, store -> store.deleteFile(key, onUnansweredRequest));
    } catch (DeltaspanException failure) {
      // After a timeout or an interrupt, the call continues.
      onUnansweredRequest.run();
      throw failure;
    }
  }

  @Override
  public Optional<Duration> findAge(String key) throws IOException {
    return runCall(key, store -> store.findAge(key));
  }

  @Override
  public long getAvailableBytes() throws IOException {
    return runCall("", FileStore::getAvailableBytes);
  }

  @Override
  public PooledFileStore openDirectory(String prefix) {
    if (!prefix.isEmpty()) {
      FileLocations.splitKey(prefix);
    }
    return new PooledFileStore(threads, timeout, base, resolveKey(prefix));
  }

  @Override
  public void createDirectory(String prefix) throws IOException {
    runAction(prefix, store -> store.createDirectory(prefix));
  }

  @Override
  public void createDraft(String draftId, String prefix) throws IOException {
    runAction(prefix, store -> store.createDraft(draftId, prefix));
  }

  @Override
  public boolean hasDraft(String draftId) throws IOException {
    return runCall("", store -> store.hasDraft(draftId));
  }

  @Override
  public PooledFileStore openDraft(String draftId) {
    return new PooledFileStore(threads, timeout, openBase().openDraft(draftId), "");
  }

  @Override
  public void publishDraft(
      String draftId, String prefix, List<String> partNames, List<String> manifestNames)
      throws IOException {
    runAction(prefix, store -> store.publishDraft(draftId, prefix, partNames, manifestNames));
  }

  @Override
  public Optional<RequestLease.Status> findPublicationLease(String draftId) throws IOException {
    return runCall("", store -> store.findPublicationLease(draftId));
  }

  @Override
  public void deleteDraft(String draftId) throws IOException {
    runAction(draftId, store -> store.deleteDraft(draftId));
  }

  @Override
  public List<String> listDraftIds() throws IOException {
    return runCall("", FileStore::listDraftIds);
  }
}
