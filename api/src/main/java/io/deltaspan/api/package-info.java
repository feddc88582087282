/** The requests and responses of the HTTP API. */
package io.deltaspan.api;
