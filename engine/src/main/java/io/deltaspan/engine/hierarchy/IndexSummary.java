package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import io.deltaspan.engine.hierarchy.prune.Pruning;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of an index that every worker reads. */
public final class IndexSummary {
  private static final String FORMAT_NAME = "index summary";
  private static final String LEVELS = "levels";

  /** Also a feature, since earlier releases compute the stripe count. */
  private static final String UPDATE = "update";

  /** Also a feature: the parts of the {@linkplain TopGroups open groups}. */
  private static final String OPEN_GROUPS = "open_groups";

  private static final String UPDATED_CELLS = "updated_cells";

  /**
   * What the build of a derived snapshot needs of this index.
   *
   * @param stripeCount the parts of the top graph, per group
   * @param weightFormat see {@link #describeFormat}
   * @param groupSizes of all levels, in the order of their parts; for an open group, its last one
   */
  public record Update(
      int stripeCount,
      Pruning pruning,
      int hubCount,
      String weightFormat,
      List<PartSize> groupSizes) {}

  private static final PartSource.Decoder<IndexSummary> DECODER =
      new PartSource.Decoder<>(
          IndexSummary::new,
          summary ->
              summary.content.length + 96L * summary.levels.getFirst().groups().countGroups());

  /** The encoded part, which must not be modified. */
  public final byte[] content;

  /** At least one level, the lowest first. */
  public final List<IndexLevel> levels = new ArrayList<>();

  /** Null in an index of a release before 0.3.0, whose parts no build can share. */
  public final @Nullable Update update;

  public final TopGroups top;

  /** The cells that the build did not share with a base's index; the maximum for a full build. */
  public final int updatedCellCount;

  @SuppressWarnings("EnumOrdinal")
  public IndexSummary(byte[] content) {
    this.content = content;
    Part part =
        content[0] == 1 ? null : new Part(content, FORMAT_NAME, Set.of(UPDATE, OPEN_GROUPS));
    ByteReader input =
        part == null ? FormatVersion.openPart(content, FORMAT_NAME, 1) : part.openSection(LEVELS);
    while (input.hasRemaining()) {
      levels.add(IndexLevel.read(input, content[0]));
    }
    ByteReader section = part != null && part.hasSection(UPDATE) ? part.openSection(UPDATE) : null;
    update =
        section == null
            ? null
            : new Update(
                section.getVarInt(),
                Pruning.values()[section.getByte()],
                section.getVarInt(),
                section.getString(),
                PartSize.readAll(section));
    updatedCellCount =
        part != null && part.hasSection(UPDATED_CELLS)
            ? part.openSection(UPDATED_CELLS).getVarInt()
            : Integer.MAX_VALUE;
    BitSet openParts = new BitSet();
    if (part != null && part.hasSection(OPEN_GROUPS)) {
      Arrays.stream(part.openSection(OPEN_GROUPS).getPackedInts()).forEach(openParts::set);
    }
    top = new TopGroups(levels, openParts, update == null ? List.of() : update.groupSizes());
  }

  /** Encodes the summary of a full build. */
  public static byte[] encode(List<IndexLevel> levels, Update update) {
    return encodeSections(new Part.Writer(), levels, update);
  }

  /** Encodes the summary of a build that has kept the levels of a base's index. */
  public static byte[] encodeUpdated(
      List<IndexLevel> levels, Update update, int updatedCellCount, int[] openParts) {
    Part.Writer part = new Part.Writer();
    part.openSection(UPDATED_CELLS).putVarLong(updatedCellCount);
    if (openParts.length > 0) {
      part.requireFeature(OPEN_GROUPS);
      part.openSection(OPEN_GROUPS).putPackedInts(openParts);
    }
    return encodeSections(part, levels, update);
  }

  @SuppressWarnings("EnumOrdinal")
  private static byte[] encodeSections(Part.Writer part, List<IndexLevel> levels, Update update) {
    levels.forEach(level -> level.write(part.openSection(LEVELS)));
    part.requireFeature(UPDATE);
    ByteWriter output = part.openSection(UPDATE);
    output
        .putVarLong(update.stripeCount())
        .putByte(update.pruning().ordinal())
        .putVarLong(update.hubCount())
        .putString(update.weightFormat());
    update.groupSizes().forEach(size -> size.write(output));
    return part.encode();
  }

  /** Parts can be shared only between indexes for which this is equal. */
  public static String describeFormat(SnapshotLayout layout) {
    return Json.toTree(layout.weightFormat()).toString();
  }

  public Update getUpdate() {
    return Objects.requireNonNull(update);
  }

  public int countCells() {
    return levels.getFirst().groups().countMembers();
  }

  TopGraphStripes locateStripes() {
    IndexLevel last = levels.getLast();
    return new TopGraphStripes(
        last,
        update != null
            ? update.stripeCount()
            : TopGraphStripes.countStripes(last.remainingBytes(), last.groups().countGroups()));
  }

  /**
   * Caches the summary with {@code content}, so that {@link #load} reads no part. {@code
   * indexParts} is not reversed.
   */
  public static void preload(PartSource indexParts, int cellCount, byte[] content) {
    var _ =
        indexParts.getComposed(
            cellCount, DECODER, () -> new IndexSummary(content), DECODER.sizeInBytes());
  }

  public static IndexSummary load(PartSource indexParts, int cellCount) {
    return indexParts.getDecoded(cellCount, DECODER);
  }
}
