package io.deltaspan.control.protocol;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Deflate;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.storage.StorageNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of lists of nodes. Every node decodes them for each stage, mostly in code that is
 * not yet compiled, and as JSON a few hundred nodes would exceed a control message.
 */
public final class NodeListCodec {
  private static final NodeRecord.State[] STATES = NodeRecord.State.values();

  private record EncodedRecords(List<NodeRecord> records, byte[] content) {}

  /** After a change, the leader sends the same list to most nodes. */
  private static volatile @Nullable EncodedRecords latest;

  private NodeListCodec() {}

  /** The caller must not change the result. */
  public static byte[] encodeRecords(List<NodeRecord> records) {
    EncodedRecords encoded = latest;
    if (encoded == null || !encoded.records().equals(records)) {
      encoded = new EncodedRecords(List.copyOf(records), writeRecords(records));
      latest = encoded;
    }
    return encoded.content();
  }

  @SuppressWarnings("EnumOrdinal")
  private static byte[] writeRecords(List<NodeRecord> records) {
    ByteWriter output = new ByteWriter();
    for (NodeRecord record : records) {
      writeNode(output, record.node());
      output
          .putByte(record.state().ordinal())
          .putString(record.httpAddress())
          .putInt(record.threadCount())
          .putLong(record.memoryBytes())
          .putLong(record.pid())
          .putString(record.dataDirectory())
          .putByte(record.speedPercent());
    }
    return Deflate.compressBytes(output.toByteArray());
  }

  public static List<NodeRecord> decodeRecords(byte[] content) {
    List<NodeRecord> records = new ArrayList<>();
    for (ByteReader input = new ByteReader(Deflate.decompressBytes(content));
        input.hasRemaining(); ) {
      records.add(
          new NodeRecord(
              readNode(input),
              STATES[input.getByte()],
              input.getString(),
              input.getInt(),
              input.getLong(),
              input.getLong(),
              input.getString(),
              input.getByte()));
    }
    return List.copyOf(records);
  }

  static byte[] encodeNodes(List<StorageNode> nodes) {
    ByteWriter output = new ByteWriter();
    nodes.forEach(node -> writeNode(output, node));
    return Deflate.compressBytes(output.toByteArray());
  }

  static List<StorageNode> decodeNodes(byte[] content) {
    List<StorageNode> nodes = new ArrayList<>();
    for (ByteReader input = new ByteReader(Deflate.decompressBytes(content));
        input.hasRemaining(); ) {
      nodes.add(readNode(input));
    }
    return List.copyOf(nodes);
  }

  private static void writeNode(ByteWriter output, StorageNode node) {
    String zone = node.zone();
    output.putInt(node.id()).putString(node.machine()).putByte(zone == null ? 0 : 1);
    if (zone != null) {
      output.putString(zone);
    }
    output.putString(node.address()).putLong(node.diskBytes()).putString(node.incarnation());
  }

  private static StorageNode readNode(ByteReader input) {
    return new StorageNode(
        input.getInt(),
        input.getString(),
        input.getByte() == 0 ? null : input.getString(),
        input.getString(),
        input.getLong(),
        input.getString());
  }
}
