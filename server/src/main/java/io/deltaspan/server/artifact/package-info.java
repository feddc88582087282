/** Reads and caches the parts of artifacts. */
package io.deltaspan.server.artifact;
