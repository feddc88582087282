/** Starts and stops the node processes of a cluster on one host. */
package io.deltaspan.cli.launcher;
