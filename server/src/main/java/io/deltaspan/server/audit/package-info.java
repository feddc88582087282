/** The record of changes, exports and refusals. */
package io.deltaspan.server.audit;
