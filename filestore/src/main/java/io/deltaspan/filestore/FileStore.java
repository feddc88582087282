package io.deltaspan.filestore;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;

/**
 * Files by key, with the guarantees of object storage. A key is a sequence of segments joined by
 * {@code /}; none is empty, {@code .} or {@code ..}. A prefix is a key that others continue.
 * Thread-safe, and any call may block.
 *
 * <p>A <b>draft</b> collects the files of one prefix. A file system publishes them at once. Object
 * storage publishes one after the other, and last, in key order, those whose names start with an
 * underscore. So a writer adds such a manifest, and a portable reader trusts only that.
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

  /** Returns the path or URL of {@code key}, for users; that of the store if it is empty. */
  String getLocation(String key);

  /** Returns the files below {@code prefix} at any depth, ordered by key. */
  List<FileInfo> listFiles(String prefix) throws IOException;

  Optional<FileInfo> findFile(String key) throws IOException;

  /**
   * Streams the stored bytes of {@code file} from {@code offset} on. Fails, at the latest when the
   * stream is closed, if {@code file} is no longer the current version.
   */
  InputStream openFile(FileInfo file, long offset) throws IOException;

  /** Creates or replaces a file atomically and durably. After a failure, it is unchanged. */
  void writeFile(String key, ContentWriter writer) throws IOException;

  /** Does nothing if the file is absent. */
  void deleteFile(String key) throws IOException;

  /** Returns how many more bytes may be written. */
  long getAvailableBytes();

  /**
   * Returns the files below {@code prefix}, or all if that is empty. Writes may fail until {@link
   * #createDirectory} has been called.
   */
  FileStore openDirectory(String prefix);

  /** Prepares {@code prefix}, which may be empty, for writes. */
  void createDirectory(String prefix) throws IOException;

  /** Does nothing if the draft exists. {@code draftId} is one segment. */
  void createDraft(String draftId, String prefix) throws IOException;

  /**
   * Returns the files of a draft. Those outside its prefix are private to it. Writes fail with
   * {@link java.nio.file.NoSuchFileException} unless the draft exists.
   */
  FileStore openDraft(String draftId);

  /**
   * Makes the draft's files below {@code prefix} those of this store. The prefix must be unused,
   * except by an interrupted call.
   */
  void publishDraft(String draftId, String prefix) throws IOException;

  /** Deletes a draft, if it exists, with the files that it has not published. */
  void deleteDraft(String draftId) throws IOException;

  List<String> listDraftIds() throws IOException;

  /** Reads {@code length} bytes at {@code offset}, or fewer where the file ends. */
  default byte[] readRange(FileInfo file, long offset, int length) throws IOException {
    try (InputStream input = openFile(file, offset)) {
      return input.readNBytes(length);
    }
  }

  /** Returns the content of a small file. */
  default Optional<byte[]> findContent(String key) throws IOException {
    FileInfo file = findFile(key).orElse(null);
    return file == null ? Optional.empty() : Optional.of(readRange(file, 0, Integer.MAX_VALUE));
  }
}
