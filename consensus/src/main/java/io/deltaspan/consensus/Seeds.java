package io.deltaspan.consensus;

import java.util.List;
import java.util.function.Supplier;

/**
 * What a node knows about its cluster apart from its log.
 *
 * @param addresses a few nodes to survey besides the stored voters, ideally current voters
 * @param knownVoters the voters that a leader last named to this node, if any
 * @param faultTolerance the machines that the cluster may lose
 */
public record Seeds(
    Supplier<List<String>> addresses, Supplier<List<String>> knownVoters, int faultTolerance) {}
