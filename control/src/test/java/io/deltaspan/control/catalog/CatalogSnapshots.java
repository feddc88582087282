package io.deltaspan.control.catalog;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Snapshots of a catalog as byte arrays. */
final class CatalogSnapshots {
  private CatalogSnapshots() {}

  static byte[] saveSnapshot(Catalog catalog) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      catalog.saveSnapshot(output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteArray();
  }

  static void restoreSnapshot(Catalog catalog, byte[] snapshot) {
    try {
      catalog.restoreSnapshot(new ByteArrayInputStream(snapshot));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
