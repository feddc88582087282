/** Reads of results: distances, routes, tables and exports. */
package io.deltaspan.server.query;
