/** PHAST sweeps that hold one source in each vector lane. */
package io.deltaspan.engine.hierarchy.simd;
