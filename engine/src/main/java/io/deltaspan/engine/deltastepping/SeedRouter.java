package io.deltaspan.engine.deltastepping;

import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Collects the seeds of a {@link WaveSearch}, and sends each to the worker that starts from it. */
public final class SeedRouter {
  /** The arguments of {@link WaveSearch#addSeed}. */
  public record Seed(int source, int cellIndex, int localIndex, long[] distance) {}

  private final List<Seed> seeds = new ArrayList<>();

  public void addSeed(int source, int cellIndex, int localIndex, long[] distance) {
    seeds.add(new Seed(source, cellIndex, localIndex, distance));
  }

  /** Collective: sends and releases the added seeds, and returns those received, in any order. */
  public List<Seed> routeSeeds(Exchange exchange, ToIntFunction<Seed> rankOfSeed) {
    List<Seed> received = new ArrayList<>();
    exchange.exchangeRecords(
        outbox -> {
          for (Seed seed : seeds) {
            outbox
                .beginRecord(rankOfSeed.applyAsInt(seed))
                .putVarLong(seed.source())
                .putVarLong(seed.cellIndex())
                .putVarLong(seed.localIndex())
                .putPackedLongs(seed.distance(), 0, seed.distance().length);
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            received.add(
                new Seed(
                    records.getVarInt(),
                    records.getVarInt(),
                    records.getVarInt(),
                    records.getPackedLongs()));
          }
        });
    seeds.clear();
    return received;
  }
}
