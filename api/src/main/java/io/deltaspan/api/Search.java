package io.deltaspan.api;

/**
 * How shortest paths are computed.
 *
 * @param method index, delta_stepping, source_lanes or landmark_lanes
 * @param reason why that method is used
 * @param expectedSeconds a rough estimate for {@code sourceCount} sources on the idle cluster
 */
public record Search(String method, String reason, int sourceCount, double expectedSeconds) {}
