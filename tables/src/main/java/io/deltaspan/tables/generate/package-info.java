/** Generates sample graphs. */
package io.deltaspan.tables.generate;
