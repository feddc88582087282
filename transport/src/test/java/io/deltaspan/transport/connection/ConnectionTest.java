package io.deltaspan.transport.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.transport.tls.ClusterCredentials;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  /** Fails to allocate its description once, as on an exhausted heap. */
  private static final class UndescribedError extends OutOfMemoryError {
    private boolean hasFailed;

    @Override
    public String getMessage() {
      if (!hasFailed) {
        hasFailed = true;
        throw new OutOfMemoryError("injected");
      }
      return "injected";
    }
  }

  @AutoClose
  private final Network network =
      new Network(ClusterCredentials.generate(), false, 1, 1, (_, _) -> {});

  @Test
  void closesAfterAFailureThatItHasNoMemoryToDescribe() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.pipeline().addLast(new InboundConnection(network, channel.eventLoop()));
    channel.pipeline().fireChannelActive().fireExceptionCaught(new UndescribedError());
    assertThat(channel.isOpen()).isFalse();
  }

  /** The timeout scale puts the first tick, which would acknowledge too, after the test. */
  @Test
  void acknowledgesARequestWithItsResponse() {
    ClusterCredentials credentials = ClusterCredentials.generate();
    CompletableFuture<Boolean> isUnacknowledged = new CompletableFuture<>();
    Message response = new Message(Message.Type.RESPONSE, 1, Message.EMPTY);
    Network.Receiver responder = (connection, _) -> connection.sendMessage(response);
    Network.Receiver observer =
        (connection, _) ->
            isUnacknowledged.complete(((OutboundConnection) connection).hasUndeliveredMessages());
    try (Network callee = new Network(credentials, false, 1, 1000, responder);
        Network caller = new Network(credentials, false, 1, 1000, observer)) {
      callee.listen("127.0.0.1:0", "127.0.0.1:0");
      caller
          .acquireConnection(
              new Network.Route(callee.getAddress(), Network.TrafficClass.CONTROL),
              isUnacknowledged::completeExceptionally)
          .sendMessage(new Message(Message.Type.REQUEST, 1, Message.EMPTY));
      assertThat(isUnacknowledged.join()).isFalse();
    }
  }

  @Test
  void closesASocketThatHasNotConnectedYet() {
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try {
      Channel channel = loops.register(new NioSocketChannel()).syncUninterruptibly().channel();
      Network.Route route = new Network.Route("127.0.0.1:0", Network.TrafficClass.CONTROL);
      Connection connection = new OutboundConnection(network, channel.eventLoop(), route);
      channel.pipeline().addLast(connection);
      var _ = loops.submit(() -> connection.close("no response")).syncUninterruptibly();
      assertThat(channel.isOpen()).isFalse();
    } finally {
      var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
