/** Δ-stepping on the savings over the path through a landmark, for power-law graphs. */
package io.deltaspan.engine.deltastepping.landmark;
