/** Chooses the method that computes a batch of sources. */
package io.deltaspan.engine.plan;
