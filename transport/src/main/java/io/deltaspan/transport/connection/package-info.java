/** Authenticated TCP connections that carry messages. */
package io.deltaspan.transport.connection;
