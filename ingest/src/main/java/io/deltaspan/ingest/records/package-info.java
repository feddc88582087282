/** Records and rows that workers encode, send, store and decode in batches of columns. */
package io.deltaspan.ingest.records;
