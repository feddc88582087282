package io.deltaspan.api;

/** The response of a passed health check; {@code status} is ok. */
public record Health(String status) {
  public static final Health OK = new Health("ok");
}
