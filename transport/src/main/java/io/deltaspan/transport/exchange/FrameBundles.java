package io.deltaspan.transport.exchange;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Consumer;

/** Collects small frames into one message per next hop. Thread-safe. */
final class FrameBundles {
  private Int2ObjectMap<ByteWriter> bundlesByMember = new Int2ObjectOpenHashMap<>();

  /** Copies {@code frame} and recycles its buffer. */
  void addFrame(int member, GroupMessage frame) {
    synchronized (this) {
      bundlesByMember
          .computeIfAbsent(member, _ -> new ByteWriter())
          .putVarLong(frame.superstep())
          .putVarLong(frame.source())
          .putVarLong(frame.destination())
          .putVarLong(frame.sequence())
          .putVarLong(frame.length())
          .putBytes(frame.payload(), 0, frame.length());
    }
    frame.recycler().run();
  }

  void sendBundles(int localMember, ExchangeGroup.Link link) {
    Int2ObjectMap<ByteWriter> bundles;
    synchronized (this) {
      if (bundlesByMember.isEmpty()) {
        return;
      }
      bundles = bundlesByMember;
      bundlesByMember = new Int2ObjectOpenHashMap<>();
    }
    for (Int2ObjectMap.Entry<ByteWriter> entry : Int2ObjectMaps.fastIterable(bundles)) {
      ByteWriter bundle = entry.getValue();
      link.sendMessage(
          entry.getIntKey(),
          new GroupMessage(
              GroupMessage.Kind.BUNDLE,
              0,
              localMember,
              entry.getIntKey(),
              0,
              bundle.getArray(),
              bundle.getSize(),
              GroupMessage.NO_RECYCLER));
    }
  }

  static void forEachFrame(GroupMessage bundle, Consumer<GroupMessage> action) {
    ByteReader input = bundle.openPayload();
    while (input.hasRemaining()) {
      long superstep = input.getVarLong();
      int source = input.getVarInt();
      int destination = input.getVarInt();
      int sequence = input.getVarInt();
      byte[] payload = input.getBytes(input.getVarInt());
      action.accept(
          new GroupMessage(
              GroupMessage.Kind.FRAME,
              superstep,
              source,
              destination,
              sequence,
              payload,
              payload.length,
              GroupMessage.NO_RECYCLER));
    }
  }
}
