/** The control plane as the rest of a node sees it. */
package io.deltaspan.control;
