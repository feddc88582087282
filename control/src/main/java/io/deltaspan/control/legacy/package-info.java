/**
 * Readers of what earlier releases stored. {@code CatalogSnapshotV1} and {@code PlacementsV1} are
 * in the package {@code catalog}, because they change its tables, which no other package may do.
 */
package io.deltaspan.control.legacy;
