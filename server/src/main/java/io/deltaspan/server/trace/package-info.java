/** Records each superstep for the dashboard. */
package io.deltaspan.server.trace;
