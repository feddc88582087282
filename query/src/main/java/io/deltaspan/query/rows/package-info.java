/** Results and snapshots as rows: splits, their encoding, and exports. */
package io.deltaspan.query.rows;
