package io.deltaspan.runtime;

/** Collective reductions of one value per worker. */
public final class Reductions {
  private Reductions() {}

  public static long sumValue(Exchange exchange, long value) {
    return exchange.allReduce(new long[] {value}, Exchange.Reducer.SUM)[0];
  }

  public static long minValue(Exchange exchange, long value) {
    return exchange.allReduce(new long[] {value}, Exchange.Reducer.MIN)[0];
  }
}
