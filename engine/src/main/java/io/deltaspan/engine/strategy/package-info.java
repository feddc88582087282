/** The contract between the search planner and the strategies that it chooses from. */
package io.deltaspan.engine.strategy;
