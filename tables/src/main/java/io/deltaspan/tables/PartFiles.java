package io.deltaspan.tables;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the part files of a load, and refuses those that may not be exactly one whole table. The
 * rules and their messages are in the Python package's {@code part_rules.json}.
 */
public final class PartFiles {
  private static final int MAX_LISTED_VALUE_COUNT = 10;
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\d)}");

  /** A table's root has an entry that matches {@code entry} in its {@code subdirectory}. */
  private record TableRule(String name, String subdirectory, Pattern entry) {}

  /**
   * The content of {@code part_rules.json}.
   *
   * @param headerFile the hidden file that is a part, because it holds the header of the others
   * @param committedFile the name of a part, or of its checksum file, whose writer leaves a marker
   * @param versions patterns in a part's relative path, whose one group is a date or a version
   */
  private record Rules(
      List<TableRule> tableFormats,
      String commitMarker,
      String headerFile,
      String stagingDirectory,
      Pattern committedFile,
      Pattern sidecarFile,
      List<Pattern> versions,
      Map<String, String> messages) {
    static final Rules INSTANCE = readRules();
  }

  private final FileTree tree;
  private final boolean allowsUncommittedFiles;
  private final boolean loadsAllPartitions;
  private final Map<Path, Set<String>> entriesByDirectory = new HashMap<>();

  public PartFiles(@Nullable Boolean allowsUncommittedFiles, @Nullable Boolean loadsAllPartitions) {
    this(allowsUncommittedFiles, loadsAllPartitions, FileTree.LOCAL);
  }

  public PartFiles(
      @Nullable Boolean allowsUncommittedFiles,
      @Nullable Boolean loadsAllPartitions,
      FileTree tree) {
    this.tree = tree;
    this.allowsUncommittedFiles = Boolean.TRUE.equals(allowsUncommittedFiles);
    this.loadsAllPartitions = Boolean.TRUE.equals(loadsAllPartitions);
  }

  /** Throws INVALID_INPUT if {@code name} starts with a scheme, such as {@code s3://}. */
  public static void refuseUrl(String name) {
    if (name.matches("(?s)[A-Za-z][A-Za-z0-9+.-]+://.*|dbfs:/.*")) {
      throw formatError("url", name);
    }
  }

  /**
   * Returns the paths of the parts relative to {@code directory}, those of subdirectories included,
   * sorted by name. Hidden files and markers such as {@code _SUCCESS} are not parts. A link to a
   * directory is not followed.
   */
  public List<Path> listParts(Path directory) throws IOException {
    List<Path> files = listUnvalidatedParts(directory, tree);
    Map<Path, List<String>> namesByDirectory = groupByDirectory(files);
    refuseTables(Set.of(tree.resolveLinks(directory)), "table_format");
    refuseTables(namesByDirectory.keySet(), "table_format");
    if (!allowsUncommittedFiles) {
      namesByDirectory.forEach(this::requireCommit);
    }
    if (files.isEmpty()) {
      throw createError("no_parts", directory);
    }
    List<Path> sidecars =
        files.stream()
            .filter(file -> Rules.INSTANCE.sidecarFile().matcher(getName(file)).matches())
            .toList();
    for (Path sidecar : sidecars) {
      if (sidecars.size() < files.size() && tree.getSizeBytes(sidecar) > 0) {
        throw createError("sidecar_file", sidecar);
      }
    }
    List<Path> parts = files.stream().map(directory::relativize).toList();
    validatePartitions(directory, parts);
    return parts;
  }

  /** Returns the files that {@link #listParts} checks, resolved against {@code directory}. */
  public static List<Path> listUnvalidatedParts(Path directory, FileTree tree) throws IOException {
    List<Path> files = new ArrayList<>();
    addParts(directory, tree, files);
    return files;
  }

  /**
   * Checks the files of all paths that a load names, which may be a shell's expansion of a
   * directory.
   */
  public void validateUnion(List<Path> files) {
    List<Path> paths = files.stream().map(file -> file.toAbsolutePath().normalize()).toList();
    if (paths.size() > 1) {
      Path root = Objects.requireNonNull(paths.getFirst().getParent());
      for (Path path : paths) {
        while (!path.startsWith(root)) {
          root = Objects.requireNonNull(root.getParent());
        }
      }
      validatePartitions(root, paths.stream().map(root::relativize).toList());
    }
  }

  private void validatePartitions(Path directory, List<Path> parts) {
    if (!loadsAllPartitions) {
      for (Pattern pattern : Rules.INSTANCE.versions()) {
        requireOneValue(directory, parts, pattern);
      }
    }
  }

  /** Checks regular files that a load names. Several may be a shell's expansion of a directory. */
  public void validateNamedFiles(List<Path> files) throws IOException {
    Map<Path, List<String>> namesByDirectory = groupByDirectory(files);
    if (files.size() > 1 && !allowsUncommittedFiles) {
      refuseTables(namesByDirectory.keySet(), "named_table_files");
      namesByDirectory.forEach(this::requireCommit);
    }
    namesByDirectory.forEach(
        (directory, names) -> {
          Path header = directory.resolve(Rules.INSTANCE.headerFile());
          if (listEntries(directory).contains(getName(header))
              && !names.getFirst().equals(getName(header))) {
            throw createError("unnamed_header", header);
          }
        });
  }

  public static boolean isHeaderFile(Path path) {
    return isHeaderName(getName(path));
  }

  /** Like {@link #isHeaderFile} for the name of an input file, which need not be a valid path. */
  public static boolean isHeaderName(String name) {
    return ("/" + name).endsWith("/" + Rules.INSTANCE.headerFile());
  }

  private static void addParts(Path directory, FileTree tree, List<Path> parts) throws IOException {
    for (Path entry :
        tree.listNames(directory).stream()
            .map(directory::resolve)
            .filter(PartFiles::isPart)
            .sorted()
            .toList()) {
      if (tree.isDirectory(entry)) {
        addParts(entry, tree, parts);
      } else {
        parts.add(entry);
      }
    }
  }

  private static boolean isPart(Path entry) {
    return isHeaderFile(entry)
        || (!getName(entry).startsWith(".") && !getName(entry).startsWith("_"));
  }

  private Map<Path, List<String>> groupByDirectory(List<Path> files) throws IOException {
    Map<Path, List<String>> namesByDirectory = new TreeMap<>();
    for (Path file : files) {
      Path directory = tree.resolveLinks(Objects.requireNonNull(file.toAbsolutePath().getParent()));
      namesByDirectory.computeIfAbsent(directory, _ -> new ArrayList<>()).add(getName(file));
    }
    return namesByDirectory;
  }

  private void refuseTables(Collection<Path> directories, String messageName) {
    Set<Path> roots = new TreeSet<>();
    for (Path directory : directories) {
      Stream.iterate(directory, Objects::nonNull, Path::getParent).forEach(roots::add);
    }
    for (Path root : roots) {
      for (TableRule rule : Rules.INSTANCE.tableFormats()) {
        if (listEntries(root.resolve(rule.subdirectory())).stream()
            .anyMatch(rule.entry().asMatchPredicate())) {
          throw createError(messageName, root, rule.name());
        }
      }
    }
  }

  /** The markers of a partitioned table lie above its {@code key=value} directories. */
  private void requireCommit(Path directory, List<String> names) {
    boolean hasMarker = false;
    Path root = directory;
    for (; ; root = Objects.requireNonNull(root.getParent())) {
      if (listEntries(root).contains(Rules.INSTANCE.stagingDirectory())) {
        throw createError("unfinished_write", root);
      }
      hasMarker |= listEntries(root).contains(Rules.INSTANCE.commitMarker());
      if (!getName(root).contains("=")) {
        break;
      }
    }
    if (!hasMarker
        && names.stream()
            .flatMap(name -> Stream.of(name, "." + name + ".crc"))
            .filter(listEntries(directory)::contains)
            .anyMatch(Rules.INSTANCE.committedFile().asMatchPredicate())) {
      throw createError("missing_marker", root);
    }
  }

  private void requireOneValue(Path directory, List<Path> parts, Pattern pattern) {
    Map<String, SortedSet<String>> valuesByKey = new TreeMap<>();
    for (Path part : parts) {
      String path = part.toString();
      for (Matcher matcher = pattern.matcher(path); matcher.find(); ) {
        String key =
            path.substring(matcher.start(), matcher.start(1))
                + "*"
                + path.substring(matcher.end(1), matcher.end());
        valuesByKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(matcher.group(1));
      }
    }
    valuesByKey.forEach(
        (key, values) -> {
          if (values.size() > 1) {
            String listed =
                values.stream().limit(MAX_LISTED_VALUE_COUNT).collect(Collectors.joining(", "))
                    + (values.size() > MAX_LISTED_VALUE_COUNT ? ", ..." : "");
            throw createError("versions", directory, values.size(), key, listed);
          }
        });
  }

  /** Returns no names for a missing or unreadable directory. */
  private Set<String> listEntries(Path directory) {
    return entriesByDirectory.computeIfAbsent(
        directory,
        _ -> {
          try {
            return Set.copyOf(tree.listNames(directory));
          } catch (IOException | UncheckedIOException _) {
            return Set.of();
          }
        });
  }

  private static String getName(Path path) {
    return String.valueOf(path.getFileName());
  }

  private DeltaspanException createError(String messageName, Object... arguments) {
    return formatError(
        messageName,
        Stream.of(arguments)
            .map(each -> each instanceof Path path ? tree.formatPath(path) : each)
            .toArray());
  }

  private static DeltaspanException formatError(String messageName, Object... arguments) {
    String message =
        PLACEHOLDER
            .matcher(Objects.requireNonNull(Rules.INSTANCE.messages().get(messageName)))
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        arguments[Integer.parseInt(match.group(1))].toString()));
    return new DeltaspanException(ErrorCode.INVALID_INPUT, message);
  }

  private static Rules readRules() {
    try (InputStream input = PartFiles.class.getResourceAsStream("part_rules.json")) {
      return Json.decode(Objects.requireNonNull(input).readAllBytes(), Rules.class);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
