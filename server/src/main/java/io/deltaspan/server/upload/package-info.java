/** Holds uploaded input until its load ends. */
package io.deltaspan.server.upload;
