/** Reads and writes Parquet files. */
package io.deltaspan.tables.parquet;
