/** Splits records into fields, and says what the text of a field means. */
package io.deltaspan.tables.values;
