package io.deltaspan.runtime;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Adds exact decimals across workers. */
public final class DecimalSums {
  private DecimalSums() {}

  /** Collective: returns the element-wise sums of all workers' {@code operands}. */
  public static List<BigDecimal> sumAcrossWorkers(Exchange exchange, List<BigDecimal> operands) {
    return decode(exchange.allReduce(encode(operands), DecimalSums::addEncoded));
  }

  private static long[] addEncoded(long[] accumulator, long[] operand) {
    List<BigDecimal> sums = decode(accumulator);
    List<BigDecimal> addends = decode(operand);
    for (int index = 0; index < sums.size(); index++) {
      sums.set(index, sums.get(index).add(addends.get(index)));
    }
    return encode(sums);
  }

  private static long[] encode(List<BigDecimal> decimals) {
    ByteWriter output = new ByteWriter().putInt(decimals.size());
    for (BigDecimal decimal : decimals) {
      output.putInt(decimal.scale()).putByteArray(decimal.unscaledValue().toByteArray());
    }
    long[] words = new long[Math.ceilDiv(output.getSize(), Long.BYTES)];
    ByteBuffer.wrap(output.putLong(0).getArray()).asLongBuffer().get(words);
    return words;
  }

  private static List<BigDecimal> decode(long[] words) {
    ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
    bytes.asLongBuffer().put(words);
    ByteReader input = new ByteReader(bytes.array());
    List<BigDecimal> decimals = new ArrayList<>();
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      int scale = input.getInt();
      decimals.add(new BigDecimal(new BigInteger(input.getByteArray()), scale));
    }
    return decimals;
  }
}
