/** The commands of {@code bin/deltaspan}. */
package io.deltaspan.cli;
