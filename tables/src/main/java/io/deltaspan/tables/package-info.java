/** Reads and writes users' files. */
package io.deltaspan.tables;
