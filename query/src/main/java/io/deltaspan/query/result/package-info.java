/** The stored records of snapshots and results, and their readers. */
package io.deltaspan.query.result;
