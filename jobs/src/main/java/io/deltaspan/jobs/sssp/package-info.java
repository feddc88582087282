/** Shortest paths from a list of sources. */
package io.deltaspan.jobs.sssp;
