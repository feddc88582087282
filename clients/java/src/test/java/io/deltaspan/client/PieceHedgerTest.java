package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.Futures;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class PieceHedgerTest {
  private final Queue<String> calledAddresses = new ConcurrentLinkedQueue<>();

  private String fetchPiece(List<String> addresses) {
    calledAddresses.add(addresses.getFirst());
    return addresses.getFirst().equals("slow")
        ? Futures.awaitResult(new CompletableFuture<>())
        : addresses.getFirst();
  }

  @Test
  void overtakesSlowNodeOnceAndThenAvoidsIt() throws InterruptedException {
    PieceHedger hedger = new PieceHedger(Thread::startVirtualThread);
    assertThat(hedger.fetchPiece(List.of("a", "slow"), this::fetchPiece)).isEqualTo("a");
    assertThat(hedger.fetchPiece(List.of("slow", "b"), this::fetchPiece)).isEqualTo("b");
    assertThat(hedger.fetchPiece(List.of("slow", "c"), this::fetchPiece)).isEqualTo("c");
    assertThat(calledAddresses).containsExactly("a", "slow", "b", "c");
  }

  @Test
  void overtakesSlowNodeWithTheOnlyPiece() throws InterruptedException {
    PieceHedger hedger = new PieceHedger(Thread::startVirtualThread);
    assertThat(hedger.fetchPiece(List.of("slow", "b"), this::fetchPiece)).isEqualTo("b");
  }
}
