package io.deltaspan.transport;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.net.InetSocketAddress;

/** A parsed {@code HOST:PORT}. An IPv6 host keeps its brackets. */
public record HostAndPort(String host, int port) {
  public static HostAndPort parse(String address) {
    int separator = address.lastIndexOf(':');
    String port = address.substring(separator + 1);
    if (separator < 1 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 65_535) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "address '" + address + "' is not HOST:PORT");
    }
    return new HostAndPort(address.substring(0, separator), Integer.parseInt(port));
  }

  /** May block on a name lookup. */
  public InetSocketAddress resolveAddress() {
    return new InetSocketAddress(host, port);
  }
}
