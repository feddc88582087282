/** Reads and caches the parts of committed artifacts. */
package io.deltaspan.query.artifact;
