/** What follows from all cells of a snapshot: its edge directory, its cell table and its totals. */
package io.deltaspan.ingest.directory;
