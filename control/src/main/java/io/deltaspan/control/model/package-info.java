/** The immutable values that the control plane returns. */
package io.deltaspan.control.model;
