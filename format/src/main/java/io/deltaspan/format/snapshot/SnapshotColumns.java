package io.deltaspan.format.snapshot;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.List;

/**
 * What a snapshot stores in its optional layers: {@link CellAttributes} and {@link
 * CellCoordinates}.
 */
public record SnapshotColumns(List<EdgeAttribute> attributes, boolean hasCoordinates) {
  public static final SnapshotColumns NONE = new SnapshotColumns(List.of(), false);

  public List<String> listAttributeNames() {
    return attributes.stream().map(EdgeAttribute::name).toList();
  }

  /** Returns the attribute called {@code name}, in any letter case, or throws INVALID_INPUT. */
  public EdgeAttribute getAttribute(String name) {
    return attributes.stream()
        .filter(attribute -> attribute.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new DeltaspanException(
                    ErrorCode.INVALID_INPUT,
                    "the snapshot has no attribute '%s'; %s"
                        .formatted(
                            name,
                            attributes.isEmpty()
                                ? "load it with --attributes " + name
                                : "it has " + String.join(", ", listAttributeNames()))));
  }

  /** Throws INVALID_INPUT unless the snapshot has coordinates. */
  public void requireCoordinates() {
    if (!hasCoordinates) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "the snapshot has no coordinates; load it with --vertices FILE");
    }
  }
}
