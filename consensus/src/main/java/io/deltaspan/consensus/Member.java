package io.deltaspan.consensus;

import java.util.UUID;

/** A Raft member. Within one generation, an id is run by one process, once. */
record Member(String id, String address) {
  static Member createAt(String address) {
    return new Member(UUID.randomUUID().toString(), address);
  }
}
