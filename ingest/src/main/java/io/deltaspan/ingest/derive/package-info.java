/** Derives a snapshot from a base and tables of updated, removed and added edges. */
package io.deltaspan.ingest.derive;
