package io.deltaspan.server.query;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.Futures;
import io.deltaspan.common.OrderedWindow;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans exports, encodes their pieces, and streams whole exports whose pieces all nodes encode. */
public final class Exporter {
  private static final int MAX_WINDOW_SIZE = 64;

  /** The body of a response. */
  public interface ResponseOpener {
    /** Sends the headers; {@code sizeBytes} is 0 if it is not known. */
    OutputStream openResponse(String contentType, long sizeBytes) throws IOException;
  }

  private record PieceCall(String jobId, ExportPiece piece) {}

  private static final RpcMethod<PieceCall, byte[]> ENCODE =
      new RpcMethod<>(
          "export.encode", RpcMethod.Codec.forJson(PieceCall.class), RpcMethod.Codec.BYTES);
  private static final RpcMethod<PieceCall, Integer> COUNT_SOURCES =
      RpcMethod.forJson("export.count-sources", PieceCall.class, Integer.class);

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
    caller.getEndpoint().register(COUNT_SOURCES, this::countSourcesInRange);
  }

  public ExportPlan planExport(String jobId, ExportRequest request) {
    return planExport(results.openResult(jobId), request);
  }

  ExportPlan planExport(ResultCatalog.Result result, ExportRequest request) {
    ExportSelection selection = ExportSelection.parse(result, request);
    SortedMap<Integer, List<Integer>> targets =
        request.targets() == null ? null : groupTargets(result, request.targets());
    List<Integer> cellIndexes =
        targets != null
            ? List.copyOf(targets.keySet())
            : IntStream.range(0, result.layout().countCells()).boxed().toList();
    List<CompletableFuture<Integer>> sourceCounts =
        cellIndexes.stream().map(cell -> countSources(selection, request, cell)).toList();
    List<ExportPlan.CellPieces> cells = new ArrayList<>();
    int maxVertexCount = 0;
    for (int index = 0; index < cellIndexes.size(); index++) {
      int cell = cellIndexes.get(index);
      List<Integer> vertices = targets == null ? null : targets.get(cell);
      int vertexCount =
          vertices == null ? result.layout().cellVertexCounts()[cell] : vertices.size();
      int pieceCount =
          selection.countPieces(Futures.awaitResult(sourceCounts.get(index)), vertexCount);
      if (pieceCount > 0) {
        cells.add(describeCell(result, cell, pieceCount, vertices));
        maxVertexCount = Math.max(maxVertexCount, vertexCount);
      }
    }
    if (cells.isEmpty()) {
      // An export without rows still has its header or schema.
      cells.add(describeCell(result, 0, 1, targets == null ? null : List.of()));
    }
    return new ExportPlan(
        request.withoutTargets(), cells, selection.estimatePieceBytes(maxVertexCount));
  }

  private SortedMap<Integer, List<Integer>> groupTargets(
      ResultCatalog.Result result, List<String> targets) {
    return Arrays.stream(resolver.resolveVertices(result.snapshot(), "target", targets).addresses())
        .sorted()
        .boxed()
        .collect(
            Collectors.groupingBy(
                VertexAddress::getCellIndex,
                TreeMap::new,
                Collectors.mapping(VertexAddress::getLocalIndex, Collectors.toList())));
  }

  /** Returns the number of sources that have rows in the cell. */
  private CompletableFuture<Integer> countSources(
      ExportSelection selection, ExportRequest request, int cell) {
    if (request.maxDistance() == null || request.targets() != null) {
      return CompletableFuture.completedFuture(selection.sourceIndexes().length);
    }
    ResultCatalog.Result result = selection.result();
    PieceCall call = new PieceCall(result.job().jobId(), new ExportPiece(request, cell, 0, null));
    return caller.callHolder(result.getBlobId(cell), COUNT_SOURCES, call);
  }

  private int countSourcesInRange(PieceCall call) {
    return results.readResult(
        call.jobId(),
        result ->
            ExportSelection.parse(result, call.piece().export())
                .selectSourcesInRange(call.piece().cell())
                .length);
  }

  private ExportPlan.CellPieces describeCell(
      ResultCatalog.Result result, int cell, int pieceCount, @Nullable List<Integer> vertices) {
    List<String> addresses =
        caller.listLiveHolders(result.getBlobId(cell)).stream()
            .map(NodeRecord::httpAddress)
            .toList();
    return new ExportPlan.CellPieces(cell, pieceCount, vertices, addresses);
  }

  private byte[] encodePiece(String jobId, ExportPiece piece) {
    return results.readResult(
        jobId,
        result -> limiter.runExport(new PieceEncoder(result, artifacts, piece)::encodePiece));
  }

  /** Encodes the piece on this node, and sends it. */
  public void writePiece(String jobId, ExportPiece piece, ResponseOpener response)
      throws IOException {
    consumePiece(
        jobId,
        piece,
        content -> {
          String contentType = TableFormat.parse(piece.export().format()).getContentType();
          OutputStream output = response.openResponse(contentType, content.length);
          TableFormat.writeRange(output, content, 0, content.length);
        });
  }

  /** Encodes the piece on this node. Its memory stays reserved until {@code sink} returns. */
  void consumePiece(String jobId, ExportPiece piece, OrderedWindow.Sink<byte[]> sink)
      throws IOException {
    long sizeBytes =
        results.readResult(
            jobId, result -> new PieceEncoder(result, artifacts, piece).estimateBytes());
    try (ReadLimiter.Reservation _ = limiter.reserveMemory(sizeBytes)) {
      sink.acceptResult(encodePiece(jobId, piece));
    }
  }

  /** Streams a whole export. The response is opened only once the first piece is encoded. */
  public void writeExport(String jobId, ExportRequest request, ResponseOpener response)
      throws IOException {
    ResultCatalog.Result result = results.openResult(jobId);
    ExportPlan plan = planExport(result, request);
    TableFormat format = TableFormat.parse(request.format());
    int windowSize =
        Math.clamp(
            Math.min(plan.countPieces(), limiter.getRequestBytes() / plan.pieceSizeBytes()),
            1,
            MAX_WINDOW_SIZE);
    List<TableJoiner> opened = new ArrayList<>();
    try (ReadLimiter.Reservation _ = limiter.reserveMemory(windowSize * plan.pieceSizeBytes())) {
      OrderedWindow.runTasks(
          plan.streamPieces().iterator(),
          () -> windowSize,
          piece ->
              caller.callIdleHolder(
                  result.getBlobId(piece.cell()), ENCODE, new PieceCall(jobId, piece)),
          table -> {
            if (opened.isEmpty()) {
              opened.add(format.createJoiner(response.openResponse(format.getContentType(), 0)));
            }
            opened.getFirst().appendTable(table);
          });
      opened.getFirst().finishFile();
    }
  }
}
