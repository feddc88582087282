package io.deltaspan.engine.deltastepping;

import org.jspecify.annotations.Nullable;

/**
 * The input of one wave; the same on all workers.
 *
 * @param sourceAddresses {@link VertexAddress} of all sources still to do; the wave takes a prefix
 * @param delta the initial bucket width as an encoded weight, or 0 for automatic
 * @param previousWave the output of the job's previous wave, or null for the first
 * @param previousWaveMillis the wall time of {@code previousWave}
 * @param halvingCount how often a wave that is wider than its target time allows is halved
 */
public record WaveRequest(
    long[] sourceAddresses,
    long delta,
    @Nullable WaveOutput previousWave,
    long previousWaveMillis,
    int halvingCount,
    MemoryBackoff backoff) {

  public WaveRequest(
      long[] sourceAddresses,
      long delta,
      @Nullable WaveOutput previousWave,
      long previousWaveMillis) {
    this(sourceAddresses, delta, previousWave, previousWaveMillis, 0, MemoryBackoff.NONE);
  }
}
