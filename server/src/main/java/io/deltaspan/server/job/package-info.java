/** Submits jobs and presents their state. */
package io.deltaspan.server.job;
