package io.deltaspan.api;

import java.util.List;

/**
 * A recovery without some voters, or the plan of one.
 *
 * @param recoveryId names this outage and these voters in a confirmation
 * @param absentVoters each as its machine and address
 */
public record ClusterRecovery(String recoveryId, List<String> absentVoters) {}
