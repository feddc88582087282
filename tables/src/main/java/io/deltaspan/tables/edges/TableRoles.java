package io.deltaspan.tables.edges;

import java.util.List;
import java.util.Map;

/**
 * The resolved columns of one table.
 *
 * @param roles the role of each column
 * @param declinedRoles see {@link FileLayout#declinedRoles}
 */
record TableRoles(List<ColumnRole> roles, Map<Integer, ColumnRole> declinedRoles) {}
