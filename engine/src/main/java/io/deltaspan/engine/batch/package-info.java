/** What all searches of a batch of sources share: request, size and totals. */
package io.deltaspan.engine.batch;
