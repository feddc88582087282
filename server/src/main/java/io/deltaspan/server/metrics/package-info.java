/** Prometheus metrics. */
package io.deltaspan.server.metrics;
