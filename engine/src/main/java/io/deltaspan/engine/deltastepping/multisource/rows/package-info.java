/** The rows of a search with sources as lanes, and their relaxation in each lane type. */
package io.deltaspan.engine.deltastepping.multisource.rows;
