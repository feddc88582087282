/** The columns into which the parsers write the rows of a chunk. */
package io.deltaspan.tables.rows;
