/** The HTTP server and its routes. */
package io.deltaspan.server.http;
