/** Keeps artifacts replicated, and deletes unreferenced blobs. */
package io.deltaspan.control.repair;
