package io.deltaspan.server.load;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.UploadedChunk;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The files of a load, cut into chunks that each have one worker. Equal on all workers. */
final class InputPlan {
  private static final int MIN_IMPORT_CHUNK_BYTES = 256 << 10;
  private static final int MAX_IMPORT_CHUNK_BYTES = 16 << 20;
  private static final int IMPORT_CHUNKS_PER_WORKER = 8;

  /** A file with its size; {@code uploads} is null if the nodes import it. */
  record SourceFile(String name, long sizeBytes, @Nullable List<UploadedChunk> uploads) {}

  /** A byte range of a file. Chunk indexes follow the order of the input. */
  record Chunk(
      int index,
      int fileIndex,
      long offset,
      int sizeBytes,
      int rank,
      @Nullable UploadedChunk upload) {}

  private final List<SourceFile> files;
  private final List<Chunk> chunks = new ArrayList<>();

  /** The index of each file's first chunk, then the chunk count. Every file has a chunk. */
  private final int[] firstChunkIndexes;

  InputPlan(List<SourceFile> files, int[] nodeIdOfRank) {
    this.files = files;
    firstChunkIndexes = new int[files.size() + 1];
    Map<Integer, Deque<Integer>> ranksByNode = new HashMap<>();
    for (int rank = 0; rank < nodeIdOfRank.length; rank++) {
      ranksByNode.computeIfAbsent(nodeIdOfRank[rank], _ -> new ArrayDeque<>()).add(rank);
    }
    int importChunkBytes = chooseImportChunkSize(sumSizes(files), nodeIdOfRank.length);
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      List<UploadedChunk> uploads = files.get(fileIndex).uploads();
      if (uploads == null || uploads.isEmpty()) {
        addImportChunks(fileIndex, importChunkBytes, nodeIdOfRank.length);
      } else {
        addUploadedChunks(fileIndex, uploads, ranksByNode);
      }
      firstChunkIndexes[fileIndex + 1] = chunks.size();
    }
  }

  /** Lists the files of {@code request}, replacing each imported directory by its parts. */
  static List<SourceFile> listFiles(LoadRequest request, ImportDirectories importDirectories) {
    List<SourceFile> files = new ArrayList<>();
    for (LoadRequest.InputFile file : request.files()) {
      List<UploadedChunk> uploads = file.chunks();
      if (uploads != null) {
        files.add(
            new SourceFile(
                file.name(), uploads.stream().mapToLong(UploadedChunk::sizeBytes).sum(), uploads));
        continue;
      }
      try {
        for (String part : importDirectories.listParts(file.name())) {
          files.add(new SourceFile(part, Files.size(importDirectories.resolveFile(part)), null));
        }
      } catch (IOException e) {
        throw ChunkReader.createImportError(file.name(), e);
      }
    }
    return files;
  }

  static long sumSizes(List<SourceFile> files) {
    return files.stream().mapToLong(SourceFile::sizeBytes).sum();
  }

  List<SourceFile> getFiles() {
    return files;
  }

  SourceFile getFile(Chunk chunk) {
    return files.get(chunk.fileIndex());
  }

  List<Chunk> getChunks() {
    return chunks;
  }

  List<Chunk> getChunksOfFile(int fileIndex) {
    return chunks.subList(firstChunkIndexes[fileIndex], firstChunkIndexes[fileIndex + 1]);
  }

  boolean isLastOfFile(Chunk chunk) {
    return chunk.index() + 1 == firstChunkIndexes[chunk.fileIndex() + 1];
  }

  /** Returns a size at which each worker gets the same number of chunks. */
  private static int chooseImportChunkSize(long totalBytes, int workerCount) {
    long shareBytes = Math.ceilDiv(totalBytes, workerCount);
    long chunkCount =
        Math.max(IMPORT_CHUNKS_PER_WORKER, Math.ceilDiv(shareBytes, MAX_IMPORT_CHUNK_BYTES));
    return (int) Math.max(MIN_IMPORT_CHUNK_BYTES, Math.ceilDiv(shareBytes, chunkCount));
  }

  private void addImportChunks(int fileIndex, int chunkBytes, int workerCount) {
    long fileBytes = files.get(fileIndex).sizeBytes();
    for (long offset = 0; offset == 0 || offset < fileBytes; offset += chunkBytes) {
      int sizeBytes = (int) Math.min(chunkBytes, fileBytes - offset);
      chunks.add(
          new Chunk(
              chunks.size(), fileIndex, offset, sizeBytes, chunks.size() % workerCount, null));
    }
  }

  private void addUploadedChunks(
      int fileIndex, List<UploadedChunk> uploads, Map<Integer, Deque<Integer>> ranksByNode) {
    long offset = 0;
    for (UploadedChunk upload : uploads) {
      Deque<Integer> ranks = ranksByNode.get(upload.nodeId());
      if (ranks == null) {
        throw UploadStore.createLostError(
            upload, "is out of reach, since the node does not take part in the load");
      }
      int rank = ranks.remove();
      ranks.add(rank);
      chunks.add(new Chunk(chunks.size(), fileIndex, offset, upload.sizeBytes(), rank, upload));
      offset += upload.sizeBytes();
    }
  }
}
