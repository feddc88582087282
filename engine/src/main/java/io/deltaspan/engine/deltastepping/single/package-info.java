/** Δ-stepping with one distance array per source and cell. */
package io.deltaspan.engine.deltastepping.single;
