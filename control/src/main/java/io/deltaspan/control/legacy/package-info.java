/** Readers of what earlier releases stored in the catalog. */
package io.deltaspan.control.legacy;
