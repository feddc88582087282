/** Sequential oracles, random graphs and simulators for tests. */
package io.deltaspan.testing;
