/** Finds the nearest vertices of points on the globe. */
package io.deltaspan.query.snap;
