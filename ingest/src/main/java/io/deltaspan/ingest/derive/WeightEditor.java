package io.deltaspan.ingest.derive;

import static io.deltaspan.format.EdgeBatch.NO_ARC;
import static io.deltaspan.ingest.derive.ChangeRouter.EDGE_ID;
import static io.deltaspan.ingest.derive.ChangeRouter.REVERSE_WEIGHT;
import static io.deltaspan.ingest.derive.ChangeRouter.WEIGHT;

import io.deltaspan.common.AscendingIds;
import io.deltaspan.format.ArcCodes;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.CellWeights;
import io.deltaspan.ingest.derive.RowViolations.Kind;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.ingest.input.InputSchema;
import io.deltaspan.ingest.records.RowPartitions;
import io.deltaspan.tables.schema.ColumnRole;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies the routed updates and removals to the weights of cells, and checks their rows. */
final class WeightEditor {
  /**
   * The new weights of a cell, by its old positions.
   *
   * @param replacedRows the closed rows whose ids are added again
   * @param ignoredWeightCount the weights for arcs that a direction closes, without those of a cut
   *     edge's second row
   */
  record Edit(
      CellWeights weights, BitSet replacedRows, boolean changesWeights, int ignoredWeightCount) {}

  private final WeightFormat baseFormat;
  private final WeightFormat updateFormat;
  private final List<RowPartitions> routedTables;
  private final RowViolations violations;
  private final long vertexRowWeight;

  /** Whether an update's weight is that of the forward arc, and not of all arcs. */
  private final boolean weightIsForward;

  /** Whether {@link CellWeights#suspendedArcs} has every arc that only its weight closes. */
  private final boolean listsAllArcs;

  private final boolean refusesClosures;
  private final boolean refusesMissingWeights;

  /** {@code schema} is that of the derived snapshot. */
  WeightEditor(
      BaseSnapshot base,
      InputSchema schema,
      @Nullable ChangeTable updates,
      List<RowPartitions> routedTables,
      RowViolations violations) {
    this.routedTables = routedTables;
    this.violations = violations;
    boolean directed = base.layout().directed();
    baseFormat = base.layout().weightFormat();
    updateFormat = updates == null ? baseFormat : updates.format;
    vertexRowWeight = updates == null ? NO_ARC : updates.vertexRowWeight;
    weightIsForward =
        schema.hasWeightPerArc(directed)
            || (directed
                && updates != null
                && updates.columnNames.containsKey(ColumnRole.REVERSE_WEIGHT));
    listsAllArcs = !directed || base.schema().columns().hasColumn(ColumnRole.DIRECTION);
    refusesClosures = updates != null && updates.hasUnconfirmedReverseWeight;
    refusesMissingWeights = updates != null && !weightIsForward && !updates.skipsMissingWeights;
  }

  boolean hasRows(int cell) {
    return routedTables.stream().anyMatch(table -> table.hasRows(cell));
  }

  void releaseRows(int cell) {
    routedTables.forEach(table -> table.releasePartition(cell));
  }

  /** Returns the edited weights of {@code cell} in {@code format}, and overwrites the old ones. */
  Edit editCell(CellRows cell, WeightFormat format) {
    return editCell(cell, format, WeightConverter.createConverter(updateFormat, format));
  }

  /**
   * Returns the weights that {@code cell} keeps, in the base's format and with 0 for the updated
   * ones. Overwrites the old ones.
   */
  CellWeights listKeptWeights(CellRows cell) {
    return editCell(cell, baseFormat, weight -> Math.min(weight, 0)).weights();
  }

  private Edit editCell(CellRows cell, WeightFormat format, LongUnaryOperator converter) {
    CellWeights weights = cell.weights();
    WeightConverter.convertRows(weights.weights(), weights.arcCodes(), baseFormat, format);
    CellEdit edit = new CellEdit(cell.topology(), weights, converter);
    for (RowPartitions table : routedTables) {
      table.readBlocks(cell.topology().layout().cellIndex(), edit::applyRows);
    }
    long[] codes = edit.codes;
    boolean hasCodes = codes != null && Arrays.stream(codes).anyMatch(code -> code != 0);
    return new Edit(
        new CellWeights(edit.weights, hasCodes ? codes : null, edit.closed, edit.suspendedArcs),
        edit.replacedRows,
        edit.changesWeights || !format.hasEncodingOf(baseFormat),
        edit.ignoredWeightCount);
  }

  private final class CellEdit {
    private final CellTopology topology;
    private final LongUnaryOperator converter;
    private final long[] weights;
    private long @Nullable [] codes;
    private final CellWeights old;
    private final BitSet closed;
    private final BitSet suspendedArcs;
    private final BitSet replacedRows = new BitSet();
    private final boolean[] isMatched;
    private boolean changesWeights;
    private int ignoredWeightCount;

    CellEdit(CellTopology topology, CellWeights old, LongUnaryOperator converter) {
      this.topology = topology;
      this.converter = converter;
      weights = old.weights();
      codes = old.arcCodes();
      this.old = old;
      closed = old.closed();
      suspendedArcs = old.suspendedArcs();
      isMatched = new boolean[weights.length];
    }

    void applyRows(long[][] columns) {
      long[] edgeIds = topology.edgeIds();
      long[] ids = columns[EDGE_ID];
      long[] values = columns[WEIGHT];
      long[] reverseValues = columns.length > REVERSE_WEIGHT ? columns[REVERSE_WEIGHT] : null;
      boolean hasPlainRows = codes == null && reverseValues == null && !weightIsForward;
      int position = 0;
      for (int row = 0; row < ids.length; row++) {
        position = AscendingIds.findLowerBound(edgeIds, position, ids[row]);
        boolean isStored = position < edgeIds.length && edgeIds[position] == ids[row];
        if (isStored && isMatched[position]) {
          violations.addViolation(Kind.REPEATED_ID, ids[row]);
        } else if (isStored && isReplaced(position, values[row])) {
          removeRow(position);
          replacedRows.set(position);
        } else if (isStored && !old.isRemoved(position)) {
          isMatched[position] = true;
          if (hasPlainRows && values[row] >= 0 && !closed.get(position)) {
            long weight = converter.applyAsLong(values[row]);
            changesWeights |= weight != weights[position];
            weights[position] = weight;
            continue;
          }
          applyRow(
              position,
              values[row],
              reverseValues == null ? ChangeTable.UNCHANGED : reverseValues[row]);
        } else if (ChangeTable.requiresEdge(values[row])) {
          violations.addViolation(Kind.UNKNOWN_ID, ids[row]);
        }
      }
    }

    private boolean isReplaced(int position, long value) {
      return value == ChangeTable.ADDED
          ? closed.get(position)
          : value == ChangeTable.SKIPPED && old.isRemoved(position);
    }

    private void applyRow(int position, long value, long reverseValue) {
      if (value >= NO_ARC || value == ChangeTable.UNCHANGED || value == ChangeTable.CLOSED) {
        updateRow(position, value, reverseValue);
      } else if (value == ChangeTable.REMOVED) {
        removeRow(position);
      } else if (value == ChangeTable.ADDED || value == ChangeTable.SKIPPED) {
        violations.addViolation(Kind.EXISTING_ID, topology.edgeIds()[position]);
      } else if (topology.sources()[position] == topology.targets()[position]) {
        // Another edge with the id of an isolated vertex's row was added after the export.
        applyRow(position, vertexRowWeight, reverseValue);
      }
    }

    private void updateRow(int position, long value, long reverseValue) {
      long oldCode = codes == null ? 0 : codes[position];
      boolean wasClosed = closed.get(position);
      long forward = wasClosed ? NO_ARC : ArcCodes.decodeWeight(weights[position], oldCode, false);
      long reverse = wasClosed ? NO_ARC : ArcCodes.decodeWeight(weights[position], oldCode, true);
      if (refusesClosures && reverseValue == NO_ARC && (value < 0 || reverse != NO_ARC)) {
        violations.addViolation(Kind.UNCONFIRMED_CLOSURE, topology.edgeIds()[position]);
      }
      if (value == NO_ARC && !weightIsForward) {
        if (refusesMissingWeights && !wasClosed) {
          violations.addViolation(Kind.MISSING_WEIGHT, topology.edgeIds()[position]);
        }
        return;
      }
      if (!weightIsForward && forward != NO_ARC && reverse != NO_ARC && forward != reverse) {
        violations.addViolation(Kind.UNRECORDED_REVERSE_WEIGHT, topology.edgeIds()[position]);
      }
      boolean opensAnyArc =
          !listsAllArcs
              && weightIsForward
              && suspendedArcs.get(2 * position) == suspendedArcs.get(2 * position + 1);
      forward =
          updateArc(
              2 * position, forward, value == ChangeTable.CLOSED ? NO_ARC : value, opensAnyArc);
      if (weightIsForward || reverse != NO_ARC) {
        reverse =
            updateArc(
                2 * position + 1, reverse, weightIsForward ? reverseValue : value, opensAnyArc);
      }
      boolean isClosed = forward == NO_ARC && reverse == NO_ARC;
      if (isClosed != wasClosed) {
        closed.flip(position);
        changesWeights = true;
        if (opensAnyArc) {
          suspendedArcs.set(2 * position, 2 * position + 2, isClosed);
        }
      }
      if (isClosed) {
        return;
      }
      long weight = ArcCodes.selectSmallerWeight(forward, reverse);
      long code = ArcCodes.encode(forward, reverse);
      changesWeights |= weight != weights[position] || code != oldCode;
      weights[position] = weight;
      if (code != oldCode) {
        codes = codes == null ? new long[weights.length] : codes;
        codes[position] = code;
      }
    }

    private long updateArc(int arcIndex, long oldWeight, long value, boolean opensAnyArc) {
      if (value == ChangeTable.UNCHANGED) {
        return oldWeight;
      }
      if (oldWeight == NO_ARC && !opensAnyArc && !suspendedArcs.get(arcIndex)) {
        boolean isPrimary = topology.sources()[arcIndex / 2] < topology.layout().getFirstGhost();
        ignoredWeightCount += weightIsForward && value != NO_ARC && isPrimary ? 1 : 0;
        return NO_ARC;
      }
      if (listsAllArcs) {
        suspendedArcs.set(arcIndex, value == NO_ARC);
      }
      return converter.applyAsLong(value);
    }

    private void removeRow(int position) {
      suspendedArcs.clear(2 * position, 2 * position + 2);
      closed.set(position);
      changesWeights = true;
    }
  }
}
