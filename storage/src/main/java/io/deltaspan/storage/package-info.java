/** Checksummed, replicated blobs. */
package io.deltaspan.storage;
