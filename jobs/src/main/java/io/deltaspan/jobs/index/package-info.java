/** Builds a snapshot's index. */
package io.deltaspan.jobs.index;
