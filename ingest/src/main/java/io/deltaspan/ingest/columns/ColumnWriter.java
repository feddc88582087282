package io.deltaspan.ingest.columns;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.SnapshotColumns;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.LoadedEdges;
import io.deltaspan.ingest.input.TableReader;
import io.deltaspan.ingest.input.ValueTable;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.values.InvalidRowException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in writing both optional layers. Without them it does nothing.
 *
 * @param inputNotes how the table of vertices was read
 */
public record ColumnWriter(
    AttributeWriter attributes, CoordinateWriter coordinates, List<String> inputNotes) {
  /** Collective: reads the vertices of a load whose {@code edges} are read. */
  public static ColumnWriter forLoad(
      Worker worker,
      LoadMemory memory,
      @Nullable LoadRequest request,
      InputReader.NodeContext context,
      LoadedEdges edges) {
    Integer textSeed = edges.names() == null ? null : edges.names().getSeed();
    AttributeWriter attributes =
        new AttributeWriter(worker, memory, null, edges.attributes(), List.of());
    List<String> notes = new ArrayList<>();
    ValueTable vertices =
        request == null
            ? null
            : ValueTable.readVertices(
                new TableReader(worker, context, memory, request), textSeed, notes);
    if (request != null && vertices != null && vertices.getRowCount() == 0) {
      throw InvalidRowException.createError(
          request.selectChange(Change.SET_VERTICES).files().getFirst().name()
              + ": the table of --vertices has no rows");
    }
    return new ColumnWriter(
        attributes, new CoordinateWriter(worker, memory, null, vertices), notes);
  }

  /** Collective: reads the new coordinates of a derivation. */
  public static ColumnWriter forDerivation(
      TableReader reader,
      BaseSnapshot base,
      @Nullable ValueTable addedEdges,
      List<ValueTable> attributeUpdates) {
    Integer textSeed = base.textIds() == null ? null : base.textIds().seed();
    List<String> notes = new ArrayList<>();
    return new ColumnWriter(
        new AttributeWriter(reader.worker, reader.memory, base, addedEdges, attributeUpdates),
        new CoordinateWriter(
            reader.worker, reader.memory, base, ValueTable.readVertices(reader, textSeed, notes)),
        notes);
  }

  /** Registers a topology that this worker has written. */
  public void addCell(CellTopology topology) {
    attributes.addCell(topology);
    coordinates.addCell(topology);
  }

  /** Collective: writes the layers of the snapshot that has {@code layout}. */
  public SnapshotColumns writeLayers(SnapshotLayout layout, List<String> notes) {
    notes.addAll(inputNotes);
    SnapshotColumns columns =
        new SnapshotColumns(attributes.writeLayer(layout, notes), coordinates.hasLayer());
    coordinates.writeLayer(layout, notes);
    return columns;
  }
}
