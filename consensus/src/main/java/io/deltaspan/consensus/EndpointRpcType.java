package io.deltaspan.consensus;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Selects {@link EndpointRpc}. It is public because Ratis instantiates it by its class name. */
public final class EndpointRpcType implements RpcType {
  private static final String PARAMETER_NAME = "deltaspan.rpc";

  static Parameters createParameters(EndpointRpc rpc) {
    Parameters parameters = new Parameters();
    parameters.put(PARAMETER_NAME, rpc, EndpointRpc.class);
    return parameters;
  }

  @Override
  public String name() {
    return EndpointRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(PARAMETER_NAME, EndpointRpc.class);
  }
}
