/** Derives a snapshot from a base and files of changes. */
package io.deltaspan.jobs.derive;
