/** Hedged calls to the nodes that store the data, and the memory and threads of reads. */
package io.deltaspan.query;
