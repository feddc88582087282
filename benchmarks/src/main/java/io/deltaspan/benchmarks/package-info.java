/** The benchmark command: workloads, peers and checked measurements. */
package io.deltaspan.benchmarks;
