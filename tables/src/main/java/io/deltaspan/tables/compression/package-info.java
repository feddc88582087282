/** Turns compressed and UTF-16 files into plain text. */
package io.deltaspan.tables.compression;
