package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored graph.
 *
 * @param snapshotId distinguishes it from every other snapshot, also from those of its name
 * @param idType integer or text
 * @param weightType integer, decimal or float64
 * @param exactSums true if float64 weights are added exactly and rounded once; else absent
 * @param attributes the names of the edges' attributes
 * @param indexState none, building, ready, failed, or unused if a plain search is as fast
 * @param sizeBytes size of one replica, without the index and without the parts that it shares with
 *     its base
 * @param search how a job of 500 sources would run now
 * @param base the snapshot from which it was derived, which may have been deleted since
 * @param user who loaded it
 * @param notes what the user should know about how the input was read
 */
public record Snapshot(
    String snapshot,
    long snapshotId,
    long vertexCount,
    long edgeCount,
    boolean directed,
    String idType,
    String weightType,
    @Nullable Boolean exactSums,
    List<String> attributes,
    boolean hasCoordinates,
    int cellCount,
    int hubCount,
    long boundaryVertexCount,
    long cutEdgeCount,
    long sizeBytes,
    String indexState,
    @Nullable String indexJobId,
    long indexSizeBytes,
    Search search,
    @Nullable String base,
    String user,
    String createdAt,
    List<String> notes) {}
