/** Reads edge tables as text or Parquet. */
package io.deltaspan.tables.edges;
