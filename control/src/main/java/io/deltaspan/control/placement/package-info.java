/**
 * Compares the catalog's placement groups with the nodes' disks, and plans the moves that repair,
 * drain and balance them. These classes make no calls and keep no threads; the leader's {@code
 * Reconciler} runs them.
 */
package io.deltaspan.control.placement;
