package io.deltaspan.transport.connection;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** Netty's I/O threads and their socket types: epoll where its library loads, and else NIO. */
public final class EventLoops {
  private static final long RESTART_DELAY_NANOS = 10_000_000;

  private EventLoops() {}

  public static Class<? extends ServerChannel> getListenerType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  static Class<? extends Channel> getSocketType() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static EventLoopGroup createGroup(String name, int threadCount) {
    return createGroup(
        name,
        threadCount,
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  public static EventLoopGroup createGroup(
      String name, int threadCount, IoHandlerFactory handlerFactory) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), handlerFactory) {
      @Override
      protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... args) {
        return new RestartingLoop(this, executor, factory);
      }
    };
  }

  /**
   * Netty ends an I/O thread for good on an {@link Error} outside a handler, but a node outlives a
   * job that exhausts the heap. Sockets are level-triggered, so a restarted loop misses no event.
   */
  private static final class RestartingLoop extends SingleThreadIoEventLoop {
    RestartingLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlerFactory) {
      super(parent, executor, handlerFactory);
    }

    @Override
    protected void run() {
      while (true) {
        try {
          super.run();
          return;
        } catch (OutOfMemoryError _) {
          LockSupport.parkNanos(RESTART_DELAY_NANOS);
        }
      }
    }
  }
}
