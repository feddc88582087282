package io.deltaspan.consensus;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Completes the log's futures, so that their callbacks cannot block a thread of Ratis. A virtual
 * thread would wait for a carrier, which file I/O or class loading may occupy without end.
 */
final class CallbackThreads {
  static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("voter-callback").daemon().factory());

  private CallbackThreads() {}
}
