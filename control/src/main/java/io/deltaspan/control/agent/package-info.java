/** The side of the control plane that runs on every node. */
package io.deltaspan.control.agent;
