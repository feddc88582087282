/** The minimum spanning forest. */
package io.deltaspan.jobs.mst;
