/** The leader's view of the nodes: failure detection, exclusions and the choice of voters. */
package io.deltaspan.control.membership;
