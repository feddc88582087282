package io.deltaspan.client;

import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.FileDescriptors;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes a file that the user named, without losing an existing one or its permissions. */
public final class OutputFiles {
  private static final long SYNC_INTERVAL_MILLIS = 100;
  private static final int MAX_LINK_COUNT = 40;
  private static final Pattern DESCRIPTOR_PATH =
      Pattern.compile("/(?:dev|proc/(\\d+)(?:/task/\\d+)?)/fd/(\\d{1,9})");

  private OutputFiles() {}

  /** Writes the content of a file, and leaves {@code output} open. */
  public interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  /** Returns whether {@code file} is {@code -}, {@code /dev/stdout} or another name for it. */
  public static boolean isStandardOutput(Path file) {
    try {
      return file.toString().equals("-") || isOwnDescriptor(resolveLinks(file), 1);
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot write " + file, failure);
    }
  }

  /**
   * Replaces a regular file once the new one is whole and synced. Appends to an open descriptor
   * ({@code /dev/stdout}, {@code /dev/fd/3}), a device or a named pipe. Symbolic links are
   * followed.
   */
  public static void writeFile(Path file, ContentWriter writer) {
    try {
      Path target = resolveLinks(file);
      boolean isDescriptor = DESCRIPTOR_PATH.matcher(target.toString()).matches();
      // An inherited descriptor shares its offset with the other writers of a redirected file.
      if (isOwnDescriptor(target, 1)) {
        writer.writeContent(new FileOutputStream(FileDescriptor.out));
      } else if (isOwnDescriptor(target, 2)) {
        writer.writeContent(new FileOutputStream(FileDescriptor.err));
      } else if (isDescriptor && !isOpenForWriting(target)) {
        // A number that the shell did not open may be one of the JVM's own files.
        throw new IOException("the descriptor is not open for writing");
      } else if (!isReplaceable(target)) {
        try (OutputStream output = Files.newOutputStream(target, StandardOpenOption.APPEND)) {
          writer.writeContent(output);
        } finally {
          // Opening the file again has created another offset; the next writer uses the inherited
          // one.
          if (Files.isRegularFile(target)) {
            findOwnDescriptor(target).ifPresent(FileDescriptors::seekToEnd);
          }
        }
      } else {
        replaceFile(target, writer);
      }
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot write " + file, failure);
    }
  }

  /**
   * Unlike {@link Path#toRealPath}, accepts a missing file, and stops at a descriptor, whose link
   * names the redirected file.
   */
  static Path resolveLinks(Path file) throws IOException {
    Path path = file.toAbsolutePath();
    for (int linkCount = 0; linkCount < MAX_LINK_COUNT; linkCount++) {
      Path directory = path.getParent();
      if (directory != null) {
        path = directory.toRealPath().resolve(path.getFileName());
      }
      if (DESCRIPTOR_PATH.matcher(path.toString()).matches() || !Files.isSymbolicLink(path)) {
        return path;
      }
      path = path.resolveSibling(Files.readSymbolicLink(path));
    }
    throw new IOException("too many levels of symbolic links");
  }

  /** Returns whether {@code target}, whose links are resolved, is a regular file or is missing. */
  static boolean isReplaceable(Path target) {
    return !DESCRIPTOR_PATH.matcher(target.toString()).matches()
        && (Files.isRegularFile(target) || !Files.exists(target));
  }

  private static boolean isOwnDescriptor(Path path, int number) {
    return findOwnDescriptor(path).equals(OptionalInt.of(number));
  }

  private static OptionalInt findOwnDescriptor(Path path) {
    Matcher matcher = DESCRIPTOR_PATH.matcher(path.toString());
    return matcher.matches()
            && (matcher.group(1) == null
                || matcher.group(1).equals(Long.toString(ProcessHandle.current().pid())))
        ? OptionalInt.of(Integer.parseInt(matcher.group(2)))
        : OptionalInt.empty();
  }

  private static boolean isOpenForWriting(Path descriptor) throws IOException {
    return Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
        .contains(PosixFilePermission.OWNER_WRITE);
  }

  private static void replaceFile(Path target, ContentWriter writer) throws IOException {
    PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
    PosixFileAttributes previous =
        view != null && Files.exists(target) ? view.readAttributes() : null;
    FileAttribute<?>[] attributes =
        previous == null
            ? new FileAttribute<?>[0]
            : new FileAttribute<?>[] {
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))
            };
    String suffix = Long.toHexString(ThreadLocalRandom.current().nextLong());
    Path partialFile = target.resolveSibling(".deltaspan-" + suffix + ".partial");
    partialFile.toFile().deleteOnExit();
    try (FileChannel channel =
        FileChannel.open(
            partialFile,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            attributes)) {
      writeAndSync(channel, writer);
      if (previous != null) {
        copyPermissions(previous, partialFile);
      }
      Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
    try {
      DurableFiles.syncDirectory(Objects.requireNonNull(target.getParent()));
    } catch (AccessDeniedException _) {
      // Only a readable directory can be opened for a sync, and none on Windows.
    }
  }

  /** Another group does not inherit the permissions of one that cannot be kept. */
  private static void copyPermissions(PosixFileAttributes previous, Path file) throws IOException {
    PosixFileAttributeView view = Files.getFileAttributeView(file, PosixFileAttributeView.class);
    Set<PosixFilePermission> permissions = new HashSet<>(previous.permissions());
    try {
      view.setGroup(previous.group());
    } catch (FileSystemException _) {
      permissions.removeAll(PosixFilePermissions.fromString("---rwx---"));
    }
    try {
      view.setPermissions(permissions);
      view.setOwner(previous.owner());
    } catch (FileSystemException _) {
      // A file system without permissions refuses both calls, and only root can change the owner.
    }
  }

  /** Also syncs while {@code writer} runs, so that the disk works in parallel with it. */
  private static void writeAndSync(FileChannel channel, ContentWriter writer) throws IOException {
    CountDownLatch written = new CountDownLatch(1);
    FutureTask<Boolean> syncing =
        new FutureTask<>(
            () -> {
              while (!written.await(SYNC_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                channel.force(false);
              }
              return true;
            });
    Thread.ofPlatform().daemon().start(syncing);
    try {
      writer.writeContent(Channels.newOutputStream(channel));
    } finally {
      written.countDown();
    }
    try {
      syncing.get();
    } catch (ExecutionException | InterruptedException failure) {
      // The kernel reports a failed write-back only to the first sync.
      throw new IOException("the file was not synced: " + failure.getMessage(), failure);
    }
    channel.force(false);
  }
}
