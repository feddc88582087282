package io.deltaspan.control.placement;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;

/** The planned moves that have not started, the most urgent first. Not thread-safe. */
public final class MoveQueue {
  private static final int MAX_MOVES_PER_TARGET = 4;
  private static final int MAX_MOVES = 2048;

  private List<Move> moves;

  public MoveQueue(List<Move> plannedMoves) {
    moves = plannedMoves;
  }

  public boolean isEmpty() {
    return moves.isEmpty();
  }

  /**
   * Removes and returns the moves that may start beside {@code runningMoves}. A running move does
   * not delay a more urgent one.
   */
  public List<Move> takeMoves(Collection<Move> runningMoves) {
    Deque<Move> uncounted =
        runningMoves.stream()
            .sorted(Comparator.comparingInt(Move::copyCount))
            .collect(Collectors.toCollection(ArrayDeque::new));
    Int2IntOpenHashMap countsByTarget = new Int2IntOpenHashMap();
    int runningCount = 0;
    List<Move> taken = new ArrayList<>();
    List<Move> remaining = new ArrayList<>();
    for (Move move : moves) {
      while (!uncounted.isEmpty() && uncounted.getFirst().copyCount() <= move.copyCount()) {
        Arrays.stream(uncounted.removeFirst().targetIds())
            .forEach(id -> countsByTarget.addTo(id, 1));
        runningCount++;
      }
      boolean fits = runningCount < MAX_MOVES;
      for (int targetId : move.targetIds()) {
        fits &= countsByTarget.get(targetId) < MAX_MOVES_PER_TARGET;
      }
      if (fits) {
        taken.add(move);
        uncounted.addFirst(move);
      } else {
        remaining.add(move);
      }
    }
    moves = remaining;
    return taken;
  }
}
