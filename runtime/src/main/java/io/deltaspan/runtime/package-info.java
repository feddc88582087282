/** What an algorithm needs to run on many workers: the exchange and its collectives. */
package io.deltaspan.runtime;
