package io.deltaspan.server.metrics;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A Prometheus registry with shorthands for gauges. */
final class MetricSet {
  final PrometheusRegistry registry = new PrometheusRegistry();

  void addGauge(String name, String help, LongSupplier value) {
    addGauges(name, help, List.of(), callback -> callback.call((double) value.getAsLong()));
  }

  void addGauges(
      String name,
      String help,
      List<String> labelNames,
      Consumer<GaugeWithCallback.Callback> values) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames(labelNames.toArray(String[]::new))
        .callback(values)
        .register(registry);
  }

  byte[] formatText() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, registry.scrape());
    return output.toByteArray();
  }
}
