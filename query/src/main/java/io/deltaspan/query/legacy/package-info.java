/** Measures what the snapshots of earlier releases did not record. */
package io.deltaspan.query.legacy;
