/** Builds the contraction hierarchy, level by level. */
package io.deltaspan.engine.hierarchy.build;
