/** Keeps artifacts and uploads replicated, and deletes unreferenced blobs. */
package io.deltaspan.control.repair;
