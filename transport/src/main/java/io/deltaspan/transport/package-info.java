/** A node's endpoint, which joins connections, remote calls and exchanges. */
package io.deltaspan.transport;
