/** What follows from all cells of a snapshot: its edge directory and its totals. */
package io.deltaspan.ingest.directory;
