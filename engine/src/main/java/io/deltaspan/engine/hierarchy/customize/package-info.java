/** Contracts a cell for new weights in a stored order, with dense min-plus matrices. */
package io.deltaspan.engine.hierarchy.customize;
