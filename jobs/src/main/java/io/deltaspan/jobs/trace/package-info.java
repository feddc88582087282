/** Records the supersteps of a stage. */
package io.deltaspan.jobs.trace;
