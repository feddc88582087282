/** Checks another job's result. */
package io.deltaspan.jobs.verify;
