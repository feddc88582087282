/** Creates a snapshot from files or from a generator. */
package io.deltaspan.jobs.load;
