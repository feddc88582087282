package io.deltaspan.api;

import java.util.List;

/** The cells of an export in order, each with the HTTP addresses of the nodes that store it. */
public record ExportPlan(List<Piece> pieces) {
  /**
   * One cell's rows. Any node serves them; those at {@code httpAddresses} do so from local disk.
   */
  public record Piece(int cell, List<String> httpAddresses) {}
}
