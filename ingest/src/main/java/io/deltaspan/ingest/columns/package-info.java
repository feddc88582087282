/** Writes the optional layers of a snapshot: edge attributes and vertex coordinates. */
package io.deltaspan.ingest.columns;
