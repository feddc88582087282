package io.deltaspan.common;

import java.util.List;

/** The reason of a cluster that waits for absent voters or an operator, which clients recognize. */
public final class RecoveryWait {
  private static final String COMMAND = "deltaspan cluster recover --accept-absent-voters";

  private RecoveryWait() {}

  public static String describeWait(List<String> absentVoters) {
    return ("the cluster waits for the voters %s, which may have commits that the others lack. Start"
            + " them; if they are gone for good, run '%s' with the root token")
        .formatted(String.join(", ", absentVoters), COMMAND);
  }

  public static boolean matchesMessage(String message) {
    return message.contains(COMMAND);
  }
}
