/** Assembles a node. */
package io.deltaspan.server;
