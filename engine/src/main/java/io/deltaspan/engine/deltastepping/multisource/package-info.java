/** Δ-stepping with one row per vertex, whose SIMD lanes are the sources. */
package io.deltaspan.engine.deltastepping.multisource;
