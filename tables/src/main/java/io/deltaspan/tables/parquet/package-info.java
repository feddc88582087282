/** Writes Parquet files. */
package io.deltaspan.tables.parquet;
