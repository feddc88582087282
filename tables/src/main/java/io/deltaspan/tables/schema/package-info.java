/** Resolves a table's format and column roles from its head and the user's options. */
package io.deltaspan.tables.schema;
