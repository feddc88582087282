/** Computes distances with the hierarchy: upward searches, then PHAST sweeps. */
package io.deltaspan.engine.hierarchy.query;
