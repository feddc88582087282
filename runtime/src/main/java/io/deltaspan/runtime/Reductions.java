package io.deltaspan.runtime;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/** Collective reductions of numbers. {@link Collectives} has those of other values. */
public final class Reductions {
  private Reductions() {}

  public static long sumValue(Exchange exchange, long value) {
    return exchange.allReduce(new long[] {value}, Exchange.Reducer.SUM)[0];
  }

  public static long minValue(Exchange exchange, long value) {
    return exchange.allReduce(new long[] {value}, Exchange.Reducer.MIN)[0];
  }

  public static long maxValue(Exchange exchange, long value) {
    return exchange.allReduce(new long[] {value}, Exchange.Reducer.MAX)[0];
  }

  /** Returns whether {@code condition} holds on any worker. */
  public static boolean matchAny(Exchange exchange, boolean condition) {
    return maxValue(exchange, condition ? 1 : 0) == 1;
  }

  /** Returns the {@code value} of each rank. */
  public static long[] gatherByRank(Exchange exchange, long value) {
    long[] values = new long[exchange.getWorkerCount()];
    values[exchange.getRank()] = value;
    return exchange.allReduce(values, Exchange.Reducer.SUM);
  }

  /** Adds all workers' {@code counts}, and returns the sum before each index, then the total. */
  public static long[] sumPrefixes(Exchange exchange, long[] counts) {
    long[] totals = exchange.allReduce(counts, Exchange.Reducer.SUM);
    long[] offsets = new long[totals.length + 1];
    for (int index = 0; index < totals.length; index++) {
      offsets[index + 1] = offsets[index] + totals[index];
    }
    return offsets;
  }

  /** Reduces each component of {@code value}, a record of {@code long} components. */
  public static <R extends Record> R reduceRecord(
      Exchange exchange, R value, Exchange.Reducer reducer) {
    RecordComponent[] components = value.getClass().getRecordComponents();
    long[] operand = new long[components.length];
    Class<?>[] types = new Class<?>[components.length];
    Arrays.fill(types, long.class);
    try {
      @SuppressWarnings("unchecked") // A record class is final, so that of value is R's.
      Constructor<R> constructor = ((Class<R>) value.getClass()).getDeclaredConstructor(types);
      constructor.setAccessible(true);
      for (int index = 0; index < operand.length; index++) {
        Method accessor = components[index].getAccessor();
        accessor.setAccessible(true);
        operand[index] = (long) accessor.invoke(value);
      }
      return constructor.newInstance(
          Arrays.stream(exchange.allReduce(operand, reducer)).boxed().toArray());
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException(
          value.getClass() + " is not a record of long components", failure);
    }
  }
}
