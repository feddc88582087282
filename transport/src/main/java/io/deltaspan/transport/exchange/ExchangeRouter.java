package io.deltaspan.transport.exchange;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.transport.connection.Message;
import io.deltaspan.transport.connection.Network;
import io.deltaspan.transport.connection.Network.Route;
import io.deltaspan.transport.connection.Network.TrafficClass;
import io.deltaspan.transport.connection.OutboundConnection;
import io.deltaspan.transport.connection.SendQueue;
import io.deltaspan.transport.exchange.GroupMessage.Kind;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Delivers exchange messages to the group of their epoch. Messages of an epoch that is not open yet
 * are held; the senders' windows bound their size. Messages of a closed epoch are dropped.
 */
public final class ExchangeRouter {
  private static final Kind[] KINDS = Kind.values();
  private static final int MAX_CLOSED_EPOCH_COUNT = 1 << 14;

  /** An epoch that is not opened within this time after its first message counts as closed. */
  private static final Duration HOLD_TIMEOUT = Duration.ofMinutes(5);

  private final Network network;
  private final Map<Long, ExchangeGroup> openGroups = new ConcurrentHashMap<>();
  private final Map<Long, List<GroupMessage>> heldMessages = new HashMap<>();
  private final LongLinkedOpenHashSet closedEpochs = new LongLinkedOpenHashSet();

  public ExchangeRouter(Network network) {
    this.network = network;
  }

  static Message encodeMessage(long epoch, GroupMessage message) {
    byte[] header =
        new ByteWriter()
            .putVarLong(epoch)
            .putByte(SendQueue.encodeType(message.kind()))
            .putVarLong(message.superstep())
            .putVarLong(message.source())
            .putVarLong(message.destination())
            .putVarLong(message.sequence())
            .toByteArray();
    return new Message(
        Message.Type.EXCHANGE, header, message.payload(), message.length(), message.recycler());
  }

  public void routeMessage(String senderAddress, Message encoded) {
    ByteReader header = new ByteReader(encoded.header());
    long epoch = header.getVarLong();
    GroupMessage message =
        new GroupMessage(
            KINDS[header.getByte()],
            header.getVarLong(),
            header.getVarInt(),
            header.getVarInt(),
            header.getVarInt(),
            encoded.payload(),
            encoded.length(),
            GroupMessage.NO_RECYCLER);
    ExchangeGroup group = openGroups.get(epoch);
    if (group != null) {
      group.receiveMessage(message);
    } else if (!holdMessage(epoch, message) && message.kind() == Kind.PROBE) {
      sendClosedNotice(senderAddress, epoch, message);
    }
  }

  /** Returns false if {@code epoch} is closed. */
  private synchronized boolean holdMessage(long epoch, GroupMessage message) {
    ExchangeGroup group = openGroups.get(epoch);
    if (group != null) {
      group.receiveMessage(message);
    } else if (closedEpochs.contains(epoch)) {
      return false;
    } else if (message.kind() != Kind.PROBE) {
      if (heldMessages.putIfAbsent(epoch, new ArrayList<>()) == null) {
        var _ = network.scheduleOnce(() -> expireEpoch(epoch), HOLD_TIMEOUT);
      }
      Objects.requireNonNull(heldMessages.get(epoch)).add(message);
    }
    return true;
  }

  /** The notice follows the group's own messages on the same connection. */
  private void sendClosedNotice(String address, long epoch, GroupMessage probe) {
    OutboundConnection.User user = _ -> {};
    OutboundConnection connection =
        network.acquireConnection(new Route(address, TrafficClass.EXCHANGE), user);
    connection.sendMessage(
        encodeMessage(
            epoch,
            new GroupMessage(
                Kind.CLOSED,
                0,
                /* source= */ probe.destination(),
                /* destination= */ probe.source(),
                Message.EMPTY)));
    connection.removeUser(user);
  }

  synchronized void addGroup(long epoch, ExchangeGroup group) {
    if (closedEpochs.contains(epoch) || openGroups.containsKey(epoch)) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "exchange epoch " + epoch + " was already opened or has expired");
    }
    heldMessages.getOrDefault(epoch, List.of()).forEach(group::receiveMessage);
    heldMessages.remove(epoch);
    openGroups.put(epoch, group);
  }

  synchronized void removeGroup(long epoch) {
    openGroups.remove(epoch);
    closedEpochs.add(epoch);
    if (closedEpochs.size() > MAX_CLOSED_EPOCH_COUNT) {
      closedEpochs.removeFirstLong();
    }
  }

  private synchronized void expireEpoch(long epoch) {
    if (heldMessages.remove(epoch) != null) {
      removeGroup(epoch);
    }
  }

  public void abortGroups(DeltaspanException cause) {
    openGroups.values().forEach(group -> group.abort(cause));
  }
}
