package io.deltaspan.engine.mst;

import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** The requests that a worker received for its components, kept until it replies. */
final class RequestLog {
  /** Receives the reply to the request that this worker sent with {@code token}. */
  @FunctionalInterface
  interface ReplyHandler {
    void handleReply(int token, long label, boolean flag);
  }

  private final IntArrayList senderRanks = new IntArrayList();
  private final IntArrayList tokens = new IntArrayList();
  private final IntArrayList components = new IntArrayList();

  void addRequest(int senderRank, int token, int component) {
    senderRanks.add(senderRank);
    tokens.add(token);
    components.add(component);
  }

  int getCount() {
    return tokens.size();
  }

  int getComponent(int request) {
    return components.getInt(request);
  }

  /** Collective: answers each request, by its index in the log, with a label and a flag. */
  void sendReplies(
      Exchange exchange, IntToLongFunction labels, IntPredicate flags, ReplyHandler handler) {
    exchange.exchangeRecords(
        outbox -> {
          for (int request = 0; request < getCount(); request++) {
            int token = tokens.getInt(request);
            outbox
                .beginRecord(senderRanks.getInt(request))
                .putInt(flags.test(request) ? ~token : token)
                .putLong(labels.applyAsLong(request));
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            int token = records.getInt();
            handler.handleReply(token < 0 ? ~token : token, records.getLong(), token < 0);
          }
        });
  }
}
