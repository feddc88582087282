/** The fault harness, and the checker of its histories. */
package io.deltaspan.faults;
