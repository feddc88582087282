/** Error codes, JSON, binary encoding and durable file writes. */
package io.deltaspan.common;
