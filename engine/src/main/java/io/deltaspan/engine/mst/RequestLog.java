package io.deltaspan.engine.mst;

import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongToIntFunction;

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

  /**
   * Collective: sends each of {@code queries} to its owner, with its index as the token, and logs
   * the received ones. Returns the number of queries of all workers.
   */
  long exchangeQueries(
      Exchange exchange, LabelOwners owners, LabelTable queries, LongToIntFunction findComponent) {
    return exchange
        .runSuperstep(
            outbox -> {
              for (int query = 0; query < queries.getSize(); query++) {
                long label = queries.getLabel(query);
                outbox.beginRecord(owners.getOwnerRank(label)).putLong(label).putInt(query);
              }
              return new long[] {queries.getSize()};
            },
            (senderRank, records) -> {
              while (records.hasRemaining()) {
                int component = findComponent.applyAsInt(records.getLong());
                addRequest(senderRank, records.getInt(), component);
              }
            },
            Exchange.Reducer.SUM)[0];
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
