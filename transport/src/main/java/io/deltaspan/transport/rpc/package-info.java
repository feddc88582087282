/** Remote calls. */
package io.deltaspan.transport.rpc;
