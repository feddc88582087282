package io.deltaspan.server.http;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The request ids of a node's exchanges, by which a client detects a stall. Thread-safe. */
final class OpenExchanges {
  private final Map<HttpExchange, String> requestIds = new ConcurrentHashMap<>();

  void addExchange(HttpExchange exchange) {
    String requestId = exchange.getHead().headers().get(ApiRequest.REQUEST_ID_HEADER);
    if (requestId != null) {
      requestIds.put(exchange, requestId);
    }
  }

  void removeExchange(HttpExchange exchange) {
    requestIds.remove(exchange);
  }

  /**
   * An upload to an excluded node may never end, so it counts as stalled. The client then repeats
   * it, is refused, and moves to another node.
   */
  boolean isRequestActive(String requestId, boolean isNodeExcluded) {
    return requestIds.entrySet().stream()
        .filter(entry -> entry.getValue().equals(requestId))
        .map(Map.Entry::getKey)
        .filter(exchange -> !isNodeExcluded || !exchange.getHead().uri().startsWith("/v1/uploads"))
        .anyMatch(HttpExchange::isActive);
  }
}
