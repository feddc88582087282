/** The remote calls between the leader and the nodes. */
package io.deltaspan.control.protocol;
