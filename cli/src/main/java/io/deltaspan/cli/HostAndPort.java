package io.deltaspan.cli;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;

/** A node address as the user typed it; an IPv6 {@code host} is in brackets. */
record HostAndPort(String host, int port) {
  static final int DEFAULT_PORT = 7400;

  static HostAndPort parse(String text) {
    String message = "'" + text + "' is not HOST:PORT with a port from 1 to 65534";
    try {
      URI uri = new URI("//" + text);
      BaseCommand.requireUsage(
          uri.getPort() >= 1 && uri.getPort() < 65535 && uri.getPath().isEmpty(), message);
      return new HostAndPort(uri.getHost(), uri.getPort());
    } catch (URISyntaxException failure) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, message, failure);
    }
  }

  static String getLocalHostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException failure) {
      // At boot the resolver may not be ready yet, and systemd never restarts after a usage error.
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "this host's name does not resolve (%s); try again later, or pass the machine label and addresses explicitly"
              .formatted(failure.getMessage()),
          failure);
    }
  }

  boolean isLoopback() {
    InetAddress address = new InetSocketAddress(host, port).getAddress();
    return address != null && address.isLoopbackAddress();
  }

  boolean isWildcard() {
    InetAddress address = new InetSocketAddress(host, port).getAddress();
    return address != null && address.isAnyLocalAddress();
  }

  String formatHttpAddress() {
    return host + ":" + (port + 1);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
