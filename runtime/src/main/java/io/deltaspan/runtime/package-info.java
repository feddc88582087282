/**
 * What an algorithm needs to run on many nodes: the exchange and the collectives of a collective
 * stage, and the tasks and the executor of a task stage.
 */
package io.deltaspan.runtime;
