package io.deltaspan.testing;

import io.deltaspan.transport.exchange.ExchangeGroup;
import io.deltaspan.transport.exchange.ExchangeTuning;
import io.deltaspan.transport.exchange.GroupMember;
import io.deltaspan.transport.exchange.GroupMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;

/** Links between groups in one JVM. Each link keeps its order; a seed interleaves the links. */
final class SimulatedNetwork implements AutoCloseable {
  private record Packet(int sourceMember, int destinationMember, GroupMessage message) {}

  private final List<ExchangeGroup> groups = new ArrayList<>();
  private final BlockingQueue<Packet> sentPackets = new LinkedBlockingQueue<>();
  private final Thread deliveryThread;

  SimulatedNetwork(List<GroupMember> members, ExchangeTuning tuning, long seed) {
    for (int member = 0; member < members.size(); member++) {
      groups.add(new ExchangeGroup(members, member, tuning, createLink(member)));
    }
    deliveryThread =
        Thread.ofPlatform().daemon().name("simulated-network").start(() -> deliverPackets(seed));
  }

  List<ExchangeGroup> getGroups() {
    return groups;
  }

  private ExchangeGroup.Link createLink(int sourceMember) {
    return new ExchangeGroup.Link() {
      @Override
      public void sendMessage(int member, GroupMessage message) {
        sentPackets.add(new Packet(sourceMember, member, message));
      }

      @Override
      public void close() {}
    };
  }

  private void deliverPackets(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Deque<Packet>> links =
        Stream.<Deque<Packet>>generate(ArrayDeque::new)
            .limit((long) groups.size() * groups.size())
            .toList();
    List<Deque<Packet>> busyLinks = new ArrayList<>();
    try {
      while (true) {
        Packet packet = busyLinks.isEmpty() ? sentPackets.take() : sentPackets.poll();
        if (packet != null) {
          Deque<Packet> link =
              links.get(packet.sourceMember() * groups.size() + packet.destinationMember());
          if (link.isEmpty()) {
            busyLinks.add(link);
          }
          link.add(packet);
          continue;
        }
        int linkIndex = random.nextInt(busyLinks.size());
        Packet next = busyLinks.get(linkIndex).remove();
        if (busyLinks.get(linkIndex).isEmpty()) {
          busyLinks.remove(linkIndex);
        }
        groups.get(next.destinationMember()).receiveMessage(next.message());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    deliveryThread.interrupt();
  }
}
