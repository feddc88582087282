package io.deltaspan.server.metrics;

import io.deltaspan.common.Release;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.storage.BlobStore;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmThreadsMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;

/** The Prometheus objects behind {@link NodeMetrics}. */
final class NodeRegistry {
  private final MetricSet metrics = new MetricSet();
  private final Histogram requestDurations =
      Histogram.builder()
          .name("deltaspan_http_request_duration_seconds")
          .help("Time from an HTTP request to the end of its response.")
          .labelNames("route", "status")
          .classicOnly()
          .classicUpperBounds(0.001, 0.005, 0.02, 0.05, 0.2, 1, 5, 30)
          .register(metrics.registry);
  private final Counter sentBytes =
      addCounter("deltaspan_exchange_sent_bytes", "Bytes that workers sent to other workers.");
  private final Counter receivedBytes =
      addCounter("deltaspan_exchange_received_bytes", "Bytes that workers received from others.");
  private final Counter sentFrames =
      addCounter("deltaspan_exchange_sent_frames", "Frames that workers sent to other workers.");
  private final Counter writtenBytes =
      addCounter("deltaspan_step_written_bytes", "Bytes of parts that workers wrote, per replica.");

  NodeRegistry(BlobStore store, LongSupplier decodedColumnCount) {
    metrics.addGauges(
        "deltaspan_build_info",
        "Always 1; the label is the node's release.",
        List.of("version"),
        callback -> callback.call(1, Release.VERSION));
    CounterWithCallback.builder()
        .name("deltaspan_decoded_columns")
        .help("Decodings of one source's distances in one cell, for reads.")
        .callback(callback -> callback.call((double) decodedColumnCount.getAsLong()))
        .register(metrics.registry);
    metrics.addGauge(
        "deltaspan_disk_free_bytes",
        "Usable space on the data disk.",
        store.getSpace()::getFreeBytes);
    metrics.addGauge("deltaspan_blobs", "Copies of parts stored.", () -> store.listBlobs().size());
    CounterWithCallback.builder()
        .name("deltaspan_lost_blobs")
        .help("Copies found damaged or missing since the node started.")
        .callback(callback -> callback.call((double) store.getLossCount()))
        .register(metrics.registry);
    JvmMemoryMetrics.builder().register(metrics.registry);
    JvmGarbageCollectorMetrics.builder().register(metrics.registry);
    JvmThreadsMetrics.builder().register(metrics.registry);
    ProcessMetrics.builder().register(metrics.registry);
  }

  private Counter addCounter(String name, String help) {
    return Counter.builder().name(name).help(help).register(metrics.registry);
  }

  void recordRequest(String route, int status, long durationNanos) {
    requestDurations
        .labelValues(route, Integer.toString(status))
        .observe(Unit.nanosToSeconds(durationNanos));
  }

  void recordWorker(Exchange.Counters counters, long partBytes) {
    sentBytes.inc(counters.bytesSent());
    receivedBytes.inc(counters.bytesReceived());
    sentFrames.inc(counters.frameCount());
    writtenBytes.inc(partBytes);
  }

  byte[] scrapeMetrics() throws IOException {
    return metrics.formatText();
  }
}
