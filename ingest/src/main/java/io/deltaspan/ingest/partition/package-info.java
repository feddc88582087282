/** Partitions the edges of a load into cells, and writes the snapshot. */
package io.deltaspan.ingest.partition;
