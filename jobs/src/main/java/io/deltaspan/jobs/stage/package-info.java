/** Runs one stage's program on this node. */
package io.deltaspan.jobs.stage;
