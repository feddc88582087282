/** The interface of a job type, and the driver that runs the registered types. */
package io.deltaspan.jobs;
