/** The stored layouts of distances and forests. */
package io.deltaspan.format.result;
