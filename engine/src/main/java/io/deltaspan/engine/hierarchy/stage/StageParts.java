package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.common.ByteReader;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.TopGraphStripes;
import io.deltaspan.engine.hierarchy.build.BuiltPart;
import io.deltaspan.engine.hierarchy.build.GroupMerger;
import io.deltaspan.engine.hierarchy.build.PartBuilder;
import io.deltaspan.engine.hierarchy.stage.BuildStage.Unit;
import io.deltaspan.format.PartSink;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads and builds the parts above the cells of one {@link BuildStage}. Thread-safe. */
final class StageParts {
  private static final int MAX_CONCURRENT_READS = 32;

  /**
   * A derived snapshot's index serves few runs. A top graph this small costs them a few percent, on
   * all workers, while the serial end of its contraction would be a third of a what-if's build.
   */
  private static final int VERTICES_PER_ACCEPTED_TOP_EDGE = 200;

  private final BuildStage stage;
  private final BuildInputs inputs;
  private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS);

  StageParts(BuildStage stage, BuildInputs inputs) {
    this.stage = stage;
    this.inputs = inputs;
  }

  /** Starts to read the core of a cell or group that an earlier stage has stored. */
  CompletableFuture<BuiltPart> readCore(Unit unit) {
    int part = stage.findPart(unit.level(), unit.index());
    return CompletableFuture.supplyAsync(
        () -> {
          readPermits.acquireUninterruptibly();
          try {
            return BuiltPart.readPart(inputs.getPrevious(), part, inputs.countWords());
          } finally {
            readPermits.release();
          }
        },
        Thread::startVirtualThread);
  }

  PartBuilder.Output buildGroup(
      PartBuilder builder, Unit group, List<BuiltPart> members, Consumer<BuiltPart> coreListener) {
    int part = stage.findPart(group.level(), group.index());
    int firstMember = stage.getGroups(group.level()).firstMembers()[group.index()];
    int[] firstCells =
        IntStream.rangeClosed(firstMember, firstMember + members.size())
            .map(member -> stage.findFirstCell(group.level() - 1, member))
            .toArray();
    GroupMerger merger = new GroupMerger(group.index(), members, firstCells);
    boolean isDerivedTop =
        inputs.isDerived()
            && group.level() == stage.levels().size()
            && stage.levels().getLast().countGroups() == 1;
    long acceptedEdgeCount =
        isDerivedTop ? inputs.layout().vertexCount() / VERTICES_PER_ACCEPTED_TOP_EDGE : 0;
    return builder.buildGroup(part, merger, acceptedEdgeCount, coreListener);
  }

  byte[] encodeCore(BuiltPart core) {
    return core.beginPart(inputs.layout().directed()).encode();
  }

  /** Writes the stripes {@code unit} of the top group that has {@code encodedCore}. */
  void writeStripes(PartSink sink, Unit unit, byte[] encodedCore) {
    TopGraphStripes.writeGroup(
        sink,
        stage.findPart(unit.level(), unit.index() * stage.stripeCount()),
        stage.stripeCount(),
        encodedCore);
  }

  /** {@code builtSizes} are those of the parts that this stage has built. */
  byte[] encodeSummary(Collection<PartSize> builtSizes) {
    SortedMap<Integer, PartSize> sizes = new TreeMap<>();
    builtSizes.forEach(size -> sizes.put(size.partIndex(), size));
    PartSize.readAll(new ByteReader(stage.groupSizes()))
        .forEach(size -> sizes.putIfAbsent(size.partIndex(), size));
    if (stage.keepsLevels()) {
      IndexSummary.load(inputs.getPrevious(), stage.cellCount())
          .getUpdate()
          .groupSizes()
          .forEach(size -> sizes.putIfAbsent(size.partIndex(), size));
    }
    List<IndexLevel> levels = new ArrayList<>();
    for (int level = 1; level <= stage.levels().size(); level++) {
      var levelSizes = sizes.subMap(stage.findPart(level, 0), stage.findPart(level + 1, 0));
      levels.add(IndexLevel.fromSizes(stage.getGroups(level), List.copyOf(levelSizes.values())));
    }
    IndexSummary.Update update =
        new IndexSummary.Update(
            stage.stripeCount(),
            stage.pruning(),
            inputs.layout().hubCount(),
            IndexSummary.describeFormat(inputs.layout()),
            List.copyOf(
                sizes.subMap(stage.cellCount(), stage.findPart(levels.size() + 1, 0)).values()));
    return stage.keepsLevels()
        ? IndexSummary.encodeUpdated(
            levels, update, stage.listChanged(0).length, stage.listOpenParts())
        : IndexSummary.encode(levels, update);
  }
}
