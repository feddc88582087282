/** Reconstructs routes from stored distances. */
package io.deltaspan.engine.path;
