/** The Java client of the HTTP API. */
package io.deltaspan.client;
