/** Runs a job's step on this node's workers. */
package io.deltaspan.server.step;
