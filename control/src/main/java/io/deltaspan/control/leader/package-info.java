/** Membership, scheduling, admission and repair, which run on the leader. */
package io.deltaspan.control.leader;
