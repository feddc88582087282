/** Minimum spanning forests by Borůvka's algorithm. */
package io.deltaspan.engine.mst;
