package io.deltaspan.control.protocol;

import io.deltaspan.control.model.NodeFault;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The measurements with which the leader checks a node that is suspected of a fault. */
public final class HealthProtocol {
  // These durations are multiplied by the timeout scale.
  /** After this wait, {@link #FIND_UNREACHABLE} opens new connections. */
  public static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

  /** The timeout of {@link #TEST_CONNECTION}. */
  public static final Duration CONNECTION_TEST_TIMEOUT = Duration.ofSeconds(12);

  /**
   * What a node has noticed since its previous heartbeat.
   *
   * @param diskDelayed whether one of its own writes was late or failed
   * @param suspectAddresses the peers whose responses or transfers were late
   * @param schedulingDelayMillis the longest recent time for which its process did not run
   * @param stolenPercent the recent share of its processor time that its host has withheld
   * @param processorCount those on which it may run now, or 0 if that is unknown
   */
  public record Suspicions(
      boolean diskDelayed,
      List<String> suspectAddresses,
      long schedulingDelayMillis,
      int stolenPercent,
      int processorCount) {}

  /**
   * The outcome of test writes or test transfers.
   *
   * @param fault what is wrong, if the node is slow by absolute limits
   * @param busy whether real work explains the slowness, so that the test says nothing
   * @param nanos the duration of the fastest test write, or of the last test transfer
   * @param lossRatio the share of the machine's TCP segments that were retransmitted meanwhile
   */
  public record Measurement(@Nullable NodeFault fault, boolean busy, long nanos, double lossRatio) {
    public boolean isHealthy() {
      return fault == null && !busy;
    }
  }

  public static final RpcMethod<Boolean, Measurement> MEASURE_DISK =
      RpcMethod.forJson("health.measure_disk", Boolean.class, Measurement.class);

  /** Measures the link to the given address. */
  public static final RpcMethod<String, Measurement> MEASURE_LINK =
      RpcMethod.forJson("health.measure_link", String.class, Measurement.class);

  /** Returns those of the given addresses that answer promptly on no connection, old or new. */
  public static final RpcMethod<String[], String[]> FIND_UNREACHABLE =
      RpcMethod.forJson("health.find_unreachable", String[].class, String[].class);

  /** Succeeds once the callee has opened a new connection to the given address. */
  public static final RpcMethod<String, Boolean> TEST_CONNECTION =
      RpcMethod.forJson("health.test_connection", String.class, Boolean.class);

  /** Succeeds after a short measurement, unless the callee's processors or I/O threads are busy. */
  public static final RpcMethod<Boolean, Boolean> CONFIRM_IDLE =
      RpcMethod.forJson("health.confirm_idle", Boolean.class, Boolean.class);

  public static final RpcMethod<byte[], byte[]> ECHO = RpcMethod.forBytes("health.echo");

  /** Gives the leader's successor the current faults. */
  public static final RpcMethod<NodeFault[], Boolean> UPDATE_FAULTS =
      RpcMethod.forJson("health.update_faults", NodeFault[].class, Boolean.class);

  private HealthProtocol() {}
}
