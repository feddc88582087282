/** Chooses the strategy for each batch of sources, and runs it. */
package io.deltaspan.engine.plan;
