/** Reads the files of a load on all workers, which agree on the types of ids and weights. */
package io.deltaspan.ingest.legacy;
