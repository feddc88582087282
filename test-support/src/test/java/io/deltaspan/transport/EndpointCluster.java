package io.deltaspan.transport;

import io.deltaspan.runtime.Exchange;
import io.deltaspan.testing.LocalWorkers;
import io.deltaspan.transport.connection.LinkFaults;
import io.deltaspan.transport.exchange.ExchangeGroup;
import io.deltaspan.transport.exchange.ExchangeService;
import io.deltaspan.transport.exchange.GroupMember;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Endpoints on loopback, in this JVM. */
final class EndpointCluster implements AutoCloseable {
  static final long WORKER_MEMORY_BYTES = 256 << 20;
  static final ClusterCredentials CREDENTIALS = ClusterCredentials.generate();

  private final List<NettyEndpoint> endpoints;
  private final List<GroupMember> members;

  EndpointCluster(int nodeCount, int threadCount, boolean tls) {
    endpoints =
        Stream.generate(
                () ->
                    NettyEndpoint.start(
                        "127.0.0.1:0", "127.0.0.1:0", CREDENTIALS, tls, threadCount, 1))
            .limit(nodeCount)
            .toList();
    members =
        endpoints.stream().map(node -> new GroupMember(node.getAddress(), threadCount)).toList();
  }

  NettyEndpoint getEndpoint(int node) {
    return endpoints.get(node);
  }

  String getAddress(int node) {
    return endpoints.get(node).getAddress();
  }

  List<GroupMember> getMembers() {
    return members;
  }

  void blockLink(int sourceNode, int destinationNode) {
    getEndpoint(sourceNode)
        .setLinkFaults(new LinkFaults(Set.of(getAddress(destinationNode)), Map.of()));
  }

  ExchangeGroup openGroup(int node, long epoch) {
    return new ExchangeService(endpoints.get(node)).openGroup(epoch, members, WORKER_MEMORY_BYTES);
  }

  <T> List<T> runWorkers(long epoch, Function<Exchange, T> task) {
    List<ExchangeGroup> groups =
        IntStream.range(0, endpoints.size()).mapToObj(node -> openGroup(node, epoch)).toList();
    try {
      return LocalWorkers.runGroups(groups, members, task);
    } finally {
      groups.forEach(ExchangeGroup::close);
    }
  }

  @Override
  public void close() {
    endpoints.forEach(NettyEndpoint::close);
  }
}
