/** The stored layout of a snapshot: cells, directory shards and names. */
package io.deltaspan.format.snapshot;
