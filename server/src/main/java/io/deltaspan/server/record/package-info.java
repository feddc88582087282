/** The specifications and outputs of jobs, as they are stored. */
package io.deltaspan.server.record;
