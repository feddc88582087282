package io.deltaspan.runtime;

import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The settings of a JVM that shape frames or the order of supersteps, reduced to what all workers
 * of a stage have. Each worker would otherwise choose by its own JVM, and misread the others.
 *
 * @param hasIntrinsics whether vector operations become instructions
 */
public record CommonSettings(Set<Optimization> optimizations, boolean hasIntrinsics) {
  private static final ScopedValue<CommonSettings> CURRENT = ScopedValue.newInstance();

  /** Returns the settings of the stage whose worker is this thread. */
  public static Optional<CommonSettings> findCurrent() {
    return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
  }

  /** Collective: runs {@code action} with the settings that all workers' {@code this} have. */
  public <T> T callWithCommon(Exchange exchange, Supplier<T> action) {
    long[] flags =
        LongStream.concat(
                LongStream.of(hasIntrinsics ? 1 : 0),
                Stream.of(Optimization.values())
                    .mapToLong(each -> optimizations.contains(each) ? 1 : 0))
            .toArray();
    long[] commonFlags = exchange.allReduce(flags, Exchange.Reducer.MIN);
    Set<Optimization> enabled = EnumSet.noneOf(Optimization.class);
    int index = 1;
    for (Optimization optimization : Optimization.values()) {
      if (commonFlags[index++] == 1) {
        enabled.add(optimization);
      }
    }
    return ScopedValue.where(CURRENT, new CommonSettings(enabled, commonFlags[0] == 1))
        .call(action::get);
  }
}
