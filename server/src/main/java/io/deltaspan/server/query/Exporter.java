package io.deltaspan.server.query;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.Json;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.OrderedWindow;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import io.deltaspan.transport.rpc.RpcMethod;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans exports, encodes their pieces, and streams whole exports whose pieces all nodes encode. */
public final class Exporter {
  private static final int MAX_WINDOW_SIZE = 64;
  private static final int MAX_MEASURE_WINDOW_SIZE = 1024;

  private record PieceCall(String jobId, ExportPiece piece) {}

  /** The pieces of one cell, and the largest one's size as CSV. */
  private record CellSize(int pieceCount, long maxPieceBytes, Map<CsvIdNote, String> idNotes) {}

  private static final RpcMethod<PieceCall, byte[]> ENCODE =
      new RpcMethod<>(
          "export.encode", RpcMethod.Codec.forJson(PieceCall.class), RpcMethod.Codec.BYTES);
  private static final RpcMethod<PieceCall, CellSize> MEASURE =
      RpcMethod.forJson("export.measure", PieceCall.class, CellSize.class);

  private final ResultCatalog results;
  private final VertexResolver resolver;
  private final ArtifactReader artifacts;
  private final HolderCaller caller;
  private final ReadLimiter limiter;

  public Exporter(
      ResultCatalog results,
      VertexResolver resolver,
      ArtifactReader artifacts,
      HolderCaller caller,
      ReadLimiter limiter) {
    this.results = results;
    this.resolver = resolver;
    this.artifacts = artifacts;
    this.caller = caller;
    this.limiter = limiter;
    caller.getEndpoint().register(ENCODE, call -> encodePiece(call.jobId(), call.piece()));
    caller.getEndpoint().register(MEASURE, this::measureCell);
  }

  public ExportPlan planExport(String jobId, ExportRequest request) {
    return planExport(results.openResult(jobId), request);
  }

  ExportPlan planExport(ResultCatalog.Result result, ExportRequest request) {
    ExportSelection selection = ExportSelection.parse(result, request);
    ExportRequest export = request.withoutTargets();
    List<ExportPiece> firstPieces =
        request.targets() != null
            ? groupTargets(result, export, request.targets())
            : IntStream.range(0, result.layout().countCells())
                .mapToObj(cell -> new ExportPiece(export, cell, 0, null))
                .toList();
    List<CellSize> sizes = new ArrayList<>();
    int windowSize = fitWindow(estimateCallBytes(export), MAX_MEASURE_WINDOW_SIZE);
    OrderedWindow.runCalls(
        firstPieces.iterator(), windowSize, piece -> requestSize(selection, piece), sizes::add);
    List<ExportPlan.CellPieces> cells = new ArrayList<>();
    for (int index = 0; index < sizes.size(); index++) {
      ExportPiece first = firstPieces.get(index);
      if (sizes.get(index).pieceCount() > 0) {
        cells.add(
            describeCell(
                result, first.cell(), sizes.get(index).pieceCount(), first.vertexIndexes()));
      }
    }
    if (cells.isEmpty()) {
      // An export without rows still has its header or schema.
      cells.add(describeCell(result, 0, 1, request.targets() == null ? null : new int[0]));
    }
    long maxPieceBytes = sizes.stream().mapToLong(CellSize::maxPieceBytes).max().orElse(0);
    Map<CsvIdNote, String> idNotes = new EnumMap<>(CsvIdNote.class);
    sizes.forEach(size -> size.idNotes().forEach(idNotes::putIfAbsent));
    return new ExportPlan(
        export,
        cells,
        selection.estimatePieceBytes(maxPieceBytes),
        CsvIdNote.describeExamples(idNotes));
  }

  /** Returns the first piece of each cell that has targets. */
  private List<ExportPiece> groupTargets(
      ResultCatalog.Result result, ExportRequest export, List<String> targets) {
    long[] addresses = resolver.resolveAddresses(result.snapshot(), "target", targets);
    Arrays.sort(addresses);
    List<ExportPiece> pieces = new ArrayList<>();
    for (int index = 0; index < addresses.length; ) {
      int cell = VertexAddress.getCellIndex(addresses[index]);
      IntArrayList vertices = new IntArrayList();
      for (;
          index < addresses.length && VertexAddress.getCellIndex(addresses[index]) == cell;
          index++) {
        if (index == 0 || addresses[index] != addresses[index - 1]) {
          vertices.add(VertexAddress.getLocalIndex(addresses[index]));
        }
      }
      pieces.add(new ExportPiece(export, cell, 0, vertices.toIntArray()));
    }
    return pieces;
  }

  /**
   * Asks a holder of the cell, unless the cell's rows are one piece whatever its integer ids are.
   */
  private CompletableFuture<CellSize> requestSize(ExportSelection selection, ExportPiece piece) {
    ResultCatalog.Result result = selection.result();
    long boundBytes = selection.computeCellBound(piece);
    boolean isOnePiece =
        result.names() == null
            && boundBytes <= PieceCuts.MAX_PIECE_BYTES
            && selection.sourceIndexes().length <= PieceCuts.MAX_PIECE_SOURCE_COUNT
            && (piece.vertexIndexes() != null || piece.export().maxDistance() == null);
    return isOnePiece
        ? CompletableFuture.completedFuture(new CellSize(1, boundBytes, Map.of()))
        : caller.callHolder(
            result.getBlobId(piece.cell()), MEASURE, new PieceCall(result.job().jobId(), piece));
  }

  private CellSize measureCell(PieceCall call) {
    return results.readResult(
        call.jobId(),
        result -> {
          PieceEncoder encoder = new PieceEncoder(result, artifacts, call.piece());
          return limiter.runQuery(
              () -> {
                PieceCuts cuts = encoder.cutRows();
                return new CellSize(
                    cuts.countPieces(),
                    cuts.getMaxPieceBytes(),
                    cuts.countPieces() == 0 ? Map.of() : encoder.findIdNotes());
              });
        });
  }

  /** Every call of an export repeats its list of sources. */
  private static long estimateCallBytes(ExportRequest export) {
    return 4L * Json.encode(export).length;
  }

  /** Returns how many calls of {@code callBytes} each fit in one request's memory. */
  private int fitWindow(long callBytes, long maxSize) {
    return (int) Math.clamp(limiter.getRequestBytes() / callBytes, 1, maxSize);
  }

  private ExportPlan.CellPieces describeCell(
      ResultCatalog.Result result, int cell, int pieceCount, int @Nullable [] vertices) {
    List<String> addresses =
        caller.listLiveHolders(result.getBlobId(cell)).stream()
            .map(NodeRecord::httpAddress)
            .toList();
    return new ExportPlan.CellPieces(cell, pieceCount, vertices, addresses);
  }

  /** Encodes the piece on this node. */
  public byte[] encodePiece(String jobId, ExportPiece piece) {
    return results.readResult(
        jobId,
        result -> {
          PieceEncoder encoder = new PieceEncoder(result, artifacts, piece);
          return limiter.runExport(encoder.estimateBytes(), encoder::encodePiece);
        });
  }

  /** Reserves the memory in which an encoded piece waits for its reader. */
  public MemoryPool.Reservation reservePiece(String jobId, ExportPiece piece) {
    return limiter.reserveMemory(
        results.readResult(
            jobId, result -> new PieceEncoder(result, artifacts, piece).estimateBytes()));
  }

  /** Streams a whole export, and writes nothing until its first piece is encoded. */
  public void writeExport(String jobId, ExportPlan plan, OutputStream output) throws IOException {
    ResultCatalog.Result result = results.readResult(jobId, opened -> opened);
    TableJoiner joiner = TableFormat.parse(plan.export().format()).createJoiner(output);
    long callBytes = plan.pieceSizeBytes() + estimateCallBytes(plan.export());
    int windowSize = fitWindow(callBytes, Math.min(plan.countPieces(), MAX_WINDOW_SIZE));
    try (MemoryPool.Reservation _ = limiter.reserveMemory(windowSize * callBytes)) {
      OrderedWindow.runTasks(
          plan.streamPieces().iterator(),
          () -> windowSize,
          piece ->
              caller.callIdleHolder(
                  result.getBlobId(piece.cell()), ENCODE, new PieceCall(jobId, piece)),
          joiner::appendTable);
      joiner.finishFile();
    }
  }
}
