/** The replicated state, which is a function of the log alone. */
package io.deltaspan.control.catalog;
