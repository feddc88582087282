/** Finds the edges that lie on no shortest path, which the index then omits. */
package io.deltaspan.engine.hierarchy.prune;
