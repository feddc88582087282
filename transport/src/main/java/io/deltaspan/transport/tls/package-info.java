/** The cluster's credentials and TLS contexts. */
package io.deltaspan.transport.tls;
