/** Checks of suspect disks and links, and the handover of an unhealthy leader. */
package io.deltaspan.control.health;
