/** Parses the rows of a text file, as its schema says. */
package io.deltaspan.tables.text;
