package io.deltaspan.control.protocol;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/** A refusal of a registration to which the node reacts with more than a retry. */
public final class RegistrationRefusal extends DeltaspanException {
  /** Why the leader refuses the process. */
  public enum Kind {
    /** Another process has its address, so it closes its ports. */
    REPLACED,
    /** Its data directory is a copy of another node's. */
    COPY,
    /** It has another history of the cluster. */
    FORK;

    public boolean matchesFailure(DeltaspanException failure) {
      return failure instanceof RegistrationRefusal refusal && refusal.kind == this;
    }
  }

  private final Kind kind;

  public RegistrationRefusal(Kind kind, String message) {
    super(ErrorCode.CONFLICT, message);
    this.kind = kind;
  }

  Kind getKind() {
    return kind;
  }
}
