package io.deltaspan.runtime;

/** A worker whose parts and progress are discarded, for a run that only warms up the JVM. */
public record DiscardingWorker(Exchange getExchange, long getMemoryBudgetBytes) implements Worker {
  @Override
  public void reportProgress(String phase, double fraction) {}

  @Override
  public void writePart(int partIndex, byte[] content) {}
}
