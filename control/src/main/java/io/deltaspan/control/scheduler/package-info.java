/** Admits jobs, and plans, runs and retries their stages. */
package io.deltaspan.control.scheduler;
