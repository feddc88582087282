/** The superstep loop of Δ-stepping. Each subpackage has one distance table for it. */
package io.deltaspan.engine.deltastepping;
