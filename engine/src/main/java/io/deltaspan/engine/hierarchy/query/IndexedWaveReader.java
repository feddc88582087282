package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.WavePart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Reads the distances that {@link IndexedWaveRunner} stored, by sweeping a cell's group and then
 * the cell. Distances are encoded, with {@link WeightFormat#UNREACHABLE} where the source has no
 * path. A read throws {@code DATA_LOST} if a sweep does not yield the stored checksum. Thread-safe.
 *
 * <p>For few targets and many sources, most sources get a {@link RestrictedSweep} of the cell,
 * which cannot yield the checksum. Everything that it uses is verified otherwise: its inputs by the
 * group's checksum, and its program by the whole sweep of at least one source, which must match
 * both the checksum and the restricted sweep. A source with stored seeds gets the whole sweep.
 */
public final class IndexedWaveReader {
  private static final PartSource.Decoder<byte[]> CONTENT =
      new PartSource.Decoder<>(content -> content, content -> content.length);

  /** With fewer positions per target, a restricted sweep retains most of a cell. */
  private static final int MIN_POSITIONS_PER_TARGET = 16;

  /** Fewer sources do not repay the restriction and its verification. */
  private static final int MIN_RESTRICTED_SOURCE_COUNT = 8;

  private final PartSource waveParts;
  private final PartSource indexParts;
  private final DistanceLayout layout;

  public IndexedWaveReader(PartSource waveParts, PartSource indexParts, DistanceLayout layout) {
    this.layout = layout;
    this.waveParts = waveParts;
    this.indexParts = indexParts;
  }

  /** Returns the distances of the cell's owned vertices by local index. */
  public long[] readDistances(int cellIndex, int sourceIndexInWave) {
    return roundDistances(readWords(cellIndex, sourceIndexInWave));
  }

  /** Returns the same distances unrounded, in the words of the {@link DistanceLayout}. */
  public long[] readWords(int cellIndex, int sourceIndexInWave) {
    CellIndex.Part cell = CellIndex.loadPart(indexParts, cellIndex);
    int[] sources = {sourceIndexInWave};
    long[] coreDistances =
        readCoreDistances(new CellSweeper(layout), cellIndex, cell.cellCount(), sources)[0];
    WavePart.Column column = WavePart.readColumn(waveParts, cellIndex, sourceIndexInWave);
    SweepInput input =
        new SweepInput(coreDistances, StoredColumn.decodeSearch(layout, column.distances(), 0));
    long[] distances = ScalarSweep.computeDistances(layout, cell.program(), input);
    DistanceChecksum.verifyChecksum(
        roundDistances(distances), column.checksum(), cellIndex, sourceIndexInWave);
    return distances;
  }

  /**
   * Returns the distance from {@code sourceIndexesInWave[i]} to the owned vertex {@code
   * localIndexes[j]} as element {@code [i][j]}. Both arrays may be in any order, with duplicates.
   */
  public long[][] readDistances(int cellIndex, int[] sourceIndexesInWave, int[] localIndexes) {
    CellIndex.Part cell = CellIndex.loadPart(indexParts, cellIndex);
    SweepProgram program = cell.program();
    CellSweeper sweeper = new CellSweeper(layout);
    long[][] coreDistances =
        readCoreDistances(sweeper, cellIndex, cell.cellCount(), sourceIndexesInWave);
    List<WavePart.Column> columns = readColumns(cellIndex, sourceIndexesInWave);
    List<SweepInput> inputs =
        IntStream.range(0, columns.size())
            .mapToObj(
                row ->
                    new SweepInput(
                        coreDistances[row],
                        StoredColumn.decodeSearch(layout, columns.get(row).distances(), 0)))
            .toList();
    int[] positionOfVertex = program.computePositions();
    int[] positions = new int[localIndexes.length];
    Arrays.setAll(
        positions,
        index ->
            positionOfVertex[Objects.checkIndex(localIndexes[index], program.getPositionCount())]);
    boolean restricted =
        inputs.size() >= MIN_RESTRICTED_SOURCE_COUNT
            && positions.length <= program.getPositionCount() / MIN_POSITIONS_PER_TARGET;
    long[][] distances =
        restricted
            ? sweepRestricted(sweeper, program, inputs, positions)
            : new long[inputs.size()][];
    int[] wholeRows =
        restricted ? selectWholeRows(inputs) : IntStream.range(0, inputs.size()).toArray();
    List<SweepResult> results =
        sweepTargets(
            sweeper, program, Arrays.stream(wholeRows).mapToObj(inputs::get).toList(), positions);
    for (int index = 0; index < wholeRows.length; index++) {
      int row = wholeRows[index];
      SweepResult result = results.get(index);
      DistanceChecksum.verifyChecksum(
          result.summary().checksum(),
          columns.get(row).checksum(),
          cellIndex,
          sourceIndexesInWave[row]);
      if (restricted
          && !hasSeeds(inputs.get(row))
          && !Arrays.equals(distances[row], result.targetDistances())) {
        throw new DeltaspanException(
            ErrorCode.INTERNAL,
            "the restricted sweep of source %d of a wave in cell %d differs from the whole sweep"
                .formatted(sourceIndexesInWave[row], cellIndex));
      }
      distances[row] = result.targetDistances();
    }
    return Arrays.stream(distances).map(this::roundDistances).toArray(long[][]::new);
  }

  private long[] roundDistances(long[] words) {
    return layout.roundDistances(words, words.length / layout.getWordCount());
  }

  /** Ignores the seeds of {@code inputs}, so the rows that have any are upper bounds. */
  private long[][] sweepRestricted(
      CellSweeper sweeper, SweepProgram program, List<SweepInput> inputs, int[] positions) {
    RestrictedSweep sweep = RestrictedSweep.create(program, positions);
    List<SweepInput> coreInputs =
        inputs.stream()
            .map(input -> new SweepInput(input.coreDistances(), UpwardSearch.EMPTY))
            .toList();
    return sweepTargets(sweeper, sweep.program(), coreInputs, sweep.targetPositions()).stream()
        .map(SweepResult::targetDistances)
        .toArray(long[][]::new);
  }

  /** Returns the rows with seeds, and the first without, which verifies the restricted sweep. */
  private static int[] selectWholeRows(List<SweepInput> inputs) {
    return IntStream.concat(
            IntStream.range(0, inputs.size()).filter(row -> hasSeeds(inputs.get(row))),
            IntStream.range(0, inputs.size()).filter(row -> !hasSeeds(inputs.get(row))).limit(1))
        .toArray();
  }

  private static boolean hasSeeds(SweepInput input) {
    return input.upwardSearch().positions().length > 0;
  }

  /** Returns each source's distances by the cell's core index. */
  private long[][] readCoreDistances(
      CellSweeper sweeper, int cellIndex, int cellCount, int[] sources) {
    IndexLevel level = IndexSummary.load(indexParts, cellCount).levels.getFirst();
    int groupIndex = level.groups().findGroup(cellIndex);
    GroupIndex group = level.loadGroup(indexParts, groupIndex);
    int coreCount = group.program().inputCount();
    List<WavePart.Column> columns =
        readColumns(level.groups().getWavePartIndex(groupIndex), sources);
    List<SweepInput> inputs =
        columns.stream()
            .map(WavePart.Column::distances)
            .map(
                column ->
                    new SweepInput(column, StoredColumn.decodeSearch(layout, column, coreCount)))
            .toList();
    int[] positions =
        group.memberPositions().get(cellIndex - level.groups().firstMembers()[groupIndex]);
    return verifyResults(
        sweepTargets(sweeper, group.program(), inputs, positions), columns, cellIndex, sources);
  }

  /** Caches the part for several sources, since all cells of a group read the same one. */
  private List<WavePart.Column> readColumns(int partIndex, int[] sources) {
    if (sources.length == 1) {
      return List.of(WavePart.readColumn(waveParts, partIndex, sources[0]));
    }
    byte[] content = waveParts.getDecoded(partIndex, CONTENT);
    return Arrays.stream(sources).mapToObj(source -> WavePart.readColumn(content, source)).toList();
  }

  /** Sweeps with {@code positions} as targets; they may be in any order, and may be mirrors. */
  private List<SweepResult> sweepTargets(
      CellSweeper sweeper, SweepProgram program, List<SweepInput> inputs, int[] positions) {
    int[] targets = sortIndexes(positions, program.getPositionCount() + program.inputCount());
    int[] ascending = new int[positions.length];
    int ownedCount = 0;
    for (int index = 0; index < targets.length; index++) {
      ascending[index] = positions[targets[index]];
      ownedCount += ascending[index] < program.getPositionCount() ? 1 : 0;
    }
    int[] owned = Arrays.copyOf(ascending, ownedCount);
    List<SweepResult> results = new ArrayList<>(sweeper.sweepCell(program, inputs, owned));
    for (int row = 0; row < results.size(); row++) {
      SweepResult result = results.get(row);
      long[] distances = new long[targets.length * layout.getWordCount()];
      for (int index = 0; index < targets.length; index++) {
        if (index < owned.length) {
          layout.copyDistance(result.targetDistances(), index, distances, targets[index]);
        } else {
          int coreIndex = program.getCoreIndex(ascending[index]);
          layout.copyDistance(
              inputs.get(row).coreDistances(), coreIndex, distances, targets[index]);
        }
      }
      results.set(row, new SweepResult(result.summary(), distances));
    }
    return results;
  }

  /** Returns the indexes of {@code keys}, which are below {@code bound}, by a counting sort. */
  private static int[] sortIndexes(int[] keys, int bound) {
    int[] ends = new int[bound];
    for (int key : keys) {
      ends[key]++;
    }
    for (int key = 1; key < bound; key++) {
      ends[key] += ends[key - 1];
    }
    int[] indexes = new int[keys.length];
    for (int index = 0; index < keys.length; index++) {
      indexes[--ends[keys[index]]] = index;
    }
    return indexes;
  }

  /** Returns the target distances of {@code results}, once their checksums are verified. */
  private static long[][] verifyResults(
      List<SweepResult> results, List<WavePart.Column> columns, int cellIndex, int[] sources) {
    for (int row = 0; row < sources.length; row++) {
      DistanceChecksum.verifyChecksum(
          results.get(row).summary().checksum(),
          columns.get(row).checksum(),
          cellIndex,
          sources[row]);
    }
    return results.stream().map(SweepResult::targetDistances).toArray(long[][]::new);
  }
}
