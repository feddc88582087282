package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/**
 * The response of a passed health check; {@code status} is ok.
 *
 * @param requestActive whether the node is receiving or executing the request with the query's
 *     {@code request_id}; absent without that parameter
 */
public record Health(String status, @Nullable Boolean requestActive) {
  public static final Health OK = new Health("ok", null);
}
