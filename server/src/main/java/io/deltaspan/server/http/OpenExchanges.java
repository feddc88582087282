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

  boolean isRequestActive(String requestId) {
    return requestIds.entrySet().stream()
        .anyMatch(entry -> entry.getValue().equals(requestId) && entry.getKey().isActive());
  }
}
