/** Divides an index build into stages and tasks (journal/index-stages.md). */
package io.deltaspan.engine.hierarchy.stage;
