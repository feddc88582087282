package io.deltaspan.filestore;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Files by key, with the guarantees of object storage. A key is a sequence of segments joined by
 * {@code /}; none is empty, {@code .} or {@code ..}. A prefix is a key that others continue.
 * Thread-safe, and any call may block.
 *
 * <p>A <b>draft</b> collects the files of one prefix. A file system publishes them at once. Object
 * storage publishes one after the other, and the manifests last, so a portable reader trusts only
 * those.
 */
public interface FileStore {
  /**
   * One version of a file.
   *
   * @param version changes when the file is replaced; it has no order
   */
  record FileInfo(String key, long sizeBytes, String version) {}

  /** Writes the content of a file. */
  interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  /** Reads the content of a file. */
  interface ContentReader<T> {
    T readContent(InputStream input) throws IOException;
  }

  /** Returns the path or URL of {@code key}, for users; that of the store if it is empty. */
  String getLocation(String key);

  /** Returns the files below {@code prefix} at any depth, ordered by key. */
  List<FileInfo> listFiles(String prefix) throws IOException;

  Optional<FileInfo> findFile(String key) throws IOException;

  /** Returns the time since the file was written; on object storage, by the server's clock. */
  Optional<Duration> findAge(String key) throws IOException;

  /**
   * Passes the stored bytes of {@code file} from {@code offset} on to {@code reader}. Fails if
   * {@code file} is no longer the current version.
   */
  <T> T readFile(FileInfo file, long offset, ContentReader<T> reader) throws IOException;

  /** Creates or replaces a file atomically and durably. After a failure, it is unchanged. */
  void writeFile(String key, ContentWriter writer) throws IOException;

  /**
   * Creates a small file unless it exists, and returns whether it has {@code content}. Of callers
   * with different contents, in any processes, at most one gets true. On a file system, the file is
   * incomplete during the call and after a crash.
   */
  boolean claimFile(String key, byte[] content) throws IOException;

  /** Does nothing if the file is absent. */
  void deleteFile(String key) throws IOException;

  /** Also runs {@code onUnansweredRequest} if a request may take effect after this call. */
  default void deleteFile(String key, Runnable onUnansweredRequest) throws IOException {
    deleteFile(key);
  }

  /** Returns how many more bytes may be written. */
  long getAvailableBytes() throws IOException;

  /**
   * Returns the files below {@code prefix}, or all if that is empty. Writes may fail until {@link
   * #createDirectory} has been called.
   */
  FileStore openDirectory(String prefix);

  /** Prepares {@code prefix}, which may be empty, for writes. */
  void createDirectory(String prefix) throws IOException;

  /** Does nothing if the draft exists. {@code draftId} is one segment. */
  void createDraft(String draftId, String prefix) throws IOException;

  /** Returns false from the start of the draft's deletion. */
  boolean hasDraft(String draftId) throws IOException;

  /**
   * Returns the files of a draft. Those outside its prefix are private to it. Writes fail with
   * {@link java.nio.file.NoSuchFileException} unless the draft exists.
   */
  FileStore openDraft(String draftId);

  /**
   * Makes the draft's files below {@code prefix}, which are {@code partNames} and {@code
   * manifestNames}, those of this store. The manifests appear in their order, and only beside all
   * parts. The prefix must be unused, except by an interrupted call.
   */
  void publishDraft(
      String draftId, String prefix, List<String> partNames, List<String> manifestNames)
      throws IOException;

  /**
   * Returns a lease while a file of the draft may still appear outside it. No further call of
   * {@link #publishDraft} publishes a file once the draft is deleted.
   */
  default Optional<RequestLease.Status> findPublicationLease(String draftId) throws IOException {
    return Optional.empty();
  }

  /** Deletes a draft, if it exists, with the files that it has not published. */
  void deleteDraft(String draftId) throws IOException;

  List<String> listDraftIds() throws IOException;

  /** Reads {@code length} bytes at {@code offset}, or fewer where the file ends. */
  default byte[] readRange(FileInfo file, long offset, int length) throws IOException {
    return readFile(file, offset, input -> input.readNBytes(length));
  }

  /** Returns the content of a small file, which another process may change or delete meanwhile. */
  default Optional<byte[]> findContent(String key) throws IOException {
    for (FileInfo file = findFile(key).orElse(null); file != null; ) {
      try {
        return Optional.of(readRange(file, 0, Integer.MAX_VALUE));
      } catch (IOException failure) {
        FileInfo current = findFile(key).orElse(null);
        if (file.equals(current)) {
          throw failure;
        }
        file = current;
      }
    }
    return Optional.empty();
  }

  /** Returns whether a small file exists, and has {@code content}. */
  default boolean hasContent(String key, byte[] content) throws IOException {
    return Arrays.equals(findContent(key).orElse(null), content);
  }
}
