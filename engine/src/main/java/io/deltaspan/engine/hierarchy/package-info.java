/** The index: a contraction hierarchy over cells and groups of cells. */
package io.deltaspan.engine.hierarchy;
