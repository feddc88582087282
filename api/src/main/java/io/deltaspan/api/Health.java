package io.deltaspan.api;

import io.deltaspan.common.Release;
import org.jspecify.annotations.Nullable;

/**
 * The response of a passed health check; {@code status} is ok.
 *
 * @param requestActive whether the node is receiving or executing the request with the query's
 *     {@code request_id}; absent without that parameter
 * @param leaderTimeMillis a lower bound of the present leader's clock, which is no date, and from
 *     which a client computes its {@code Deltaspan-Deadline}
 * @param version the node's release
 */
public record Health(
    String status,
    @Nullable Boolean requestActive,
    @Nullable Long leaderTimeMillis,
    String version) {
  public static final Health OK = new Health("ok", null, null);

  /** Describes a node of this release. */
  public Health(String status, @Nullable Boolean requestActive, @Nullable Long leaderTimeMillis) {
    this(status, requestActive, leaderTimeMillis, Release.VERSION);
  }
}
