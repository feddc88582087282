/** Builds and updates the edge directory of a snapshot. */
package io.deltaspan.ingest.directory;
