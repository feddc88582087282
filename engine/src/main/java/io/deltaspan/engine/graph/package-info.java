/** The decoded arcs of a cell, which the searches read. */
package io.deltaspan.engine.graph;
