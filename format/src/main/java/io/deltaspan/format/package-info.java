/** The stored layouts, and what they share: parts, edges and distances. */
package io.deltaspan.format;
