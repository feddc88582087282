package io.deltaspan.transport.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.nio.NioIoHandler;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EventLoopsTest {
  @Test
  void keepsPollingAfterAnOutOfMemoryError() throws InterruptedException {
    CountDownLatch polls = new CountDownLatch(3);
    IoHandlerFactory failingFactory =
        executor -> {
          IoHandler handler = NioIoHandler.newFactory().newHandler(executor);
          InvocationHandler failingHandler =
              (_, method, arguments) -> {
                if (method.getName().equals("run") && polls.getCount() > 0) {
                  polls.countDown();
                  throw new OutOfMemoryError("injected");
                }
                return method.invoke(handler, arguments);
              };
          return (IoHandler)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {IoHandler.class}, failingHandler);
        };
    EventLoopGroup loops = EventLoops.createGroup("network", 1, failingFactory);
    try {
      loops.execute(() -> {});
      assertThat(polls.await(20, TimeUnit.SECONDS)).isTrue();
      assertThat(loops.submit(() -> 7).syncUninterruptibly().getNow()).isEqualTo(7);
    } finally {
      var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
