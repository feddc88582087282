package io.deltaspan.tables;

import io.deltaspan.common.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The attributes that change when a file is written or replaced. A copy can keep the size and the
 * modification time, but not the inode and the status change time.
 */
public record FileVersion(Map<String, Object> attributes) {
  public static final String CHANGE_MESSAGE = "the file changed during the load";
  public static final String LISTING_CHANGE_MESSAGE =
      "the directory's list of files changed during the load";

  public static FileVersion readVersion(Path path) throws IOException {
    boolean isUnix = path.getFileSystem().supportedFileAttributeViews().contains("unix");
    return new FileVersion(
        Files.readAttributes(
            path,
            isUnix
                ? "unix:size,lastModifiedTime,ctime,ino"
                : "size,lastModifiedTime,creationTime"));
  }

  public long getSizeBytes() {
    return (Long) Objects.requireNonNull(attributes.get("size"));
  }

  /** Returns 64 bits that are equal on all machines that share the file. */
  public long computeDigest() {
    byte[] text = new TreeMap<>(attributes).toString().getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.wrap(Hashing.computeSha256(text)).getLong();
  }

  /** Throws unless {@code path} has this version. To vouch for a read, call it after that read. */
  public void requireUnchanged(Path path) throws IOException {
    if (!equals(readVersion(path))) {
      throw new IOException(CHANGE_MESSAGE);
    }
  }
}
