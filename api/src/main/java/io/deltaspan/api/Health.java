package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/**
 * The response of a passed health check; {@code status} is ok.
 *
 * @param requestActive whether the node is receiving or executing the request with the query's
 *     {@code request_id}; absent without that parameter
 * @param leaderTimeMillis the node's estimate of the leader's time since the Unix epoch, from which
 *     a client computes its {@code Deltaspan-Deadline}
 */
public record Health(
    String status, @Nullable Boolean requestActive, @Nullable Long leaderTimeMillis) {
  public static final Health OK = new Health("ok", null, null);
}
