/** Checks stored results against their certificates of optimality. */
package io.deltaspan.engine.verify;
