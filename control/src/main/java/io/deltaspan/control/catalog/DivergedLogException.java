package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/**
 * A log entry that cannot follow the earlier ones as this release has applied them. It stops the
 * replay: refusing the entry would silently drop what its leader has acknowledged.
 */
final class DivergedLogException extends DeltaspanException {
  DivergedLogException(String evidence) {
    super(
        ErrorCode.INTERNAL,
        "the catalog's log was written by an incompatible release: "
            + evidence
            + "; start the release that wrote it");
  }
}
