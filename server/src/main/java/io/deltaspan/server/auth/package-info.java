/** Identifies the user of a request. */
package io.deltaspan.server.auth;
