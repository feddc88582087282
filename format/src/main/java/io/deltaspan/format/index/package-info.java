/** The stored layout of an index. */
package io.deltaspan.format.index;
