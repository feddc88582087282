/** Frames and barriers between the workers of a step. */
package io.deltaspan.transport.exchange;
