/**
 * What the leader's components share during one term: the catalog, the clock and the attempt
 * fences.
 */
package io.deltaspan.control.term;
