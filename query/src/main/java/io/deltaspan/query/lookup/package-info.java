/** Distances, paths and nearest sources of single vertices. */
package io.deltaspan.query.lookup;
