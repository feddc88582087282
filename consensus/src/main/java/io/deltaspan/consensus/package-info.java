/** The replicated log, and the recovery of its voters after a restart. */
package io.deltaspan.consensus;
