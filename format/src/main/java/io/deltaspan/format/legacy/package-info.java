/** Readers of the parts that earlier releases stored. */
package io.deltaspan.format.legacy;
