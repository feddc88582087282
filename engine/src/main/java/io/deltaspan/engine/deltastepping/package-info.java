/** Bulk-synchronous Δ-stepping on a snapshot's cells. */
package io.deltaspan.engine.deltastepping;
