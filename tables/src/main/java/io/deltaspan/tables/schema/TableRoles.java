package io.deltaspan.tables.schema;

import java.util.List;
import java.util.Map;

/**
 * The resolved columns of one table.
 *
 * @param roles the role of each column
 * @param declinedRoles see {@link FileLayout#declinedRoles}
 */
public record TableRoles(List<ColumnRole> roles, Map<Integer, ColumnRole> declinedRoles) {}
