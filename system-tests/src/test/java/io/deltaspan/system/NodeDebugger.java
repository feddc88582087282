package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ObjectReference;
import com.sun.jdi.PrimitiveValue;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.Value;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import io.deltaspan.cli.launcher.LocalNode;
import java.io.IOException;
import java.util.Map;

/** Suspends one thread of a node at a chosen method, as a preemption could, and reads its heap. */
final class NodeDebugger implements AutoCloseable {
  /** The node must have been started with this JVM option. */
  static final String AGENT_OPTION =
      "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0";

  private static final long BREAKPOINT_TIMEOUT_MILLIS = 60_000;

  private final VirtualMachine machine;

  NodeDebugger(LocalNode node) throws IOException, IllegalConnectorArgumentsException {
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(candidate -> candidate.name().equals("com.sun.jdi.ProcessAttach"))
            .findAny()
            .orElseThrow();
    Map<String, Connector.Argument> arguments = connector.defaultArguments();
    arguments.get("pid").setValue(Long.toString(node.findPid().orElseThrow()));
    machine = connector.attach(arguments);
  }

  /** Suspends the next thread that enters the method, until {@link #close}. */
  void setBreakpoint(String className, String methodName, String signature) {
    BreakpointRequest request =
        machine
            .eventRequestManager()
            .createBreakpointRequest(
                getClass(className).methodsByName(methodName, signature).getFirst().location());
    request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
    request.addCountFilter(1);
    request.enable();
  }

  void awaitBreakpoint() throws InterruptedException {
    EventSet events;
    do {
      events = machine.eventQueue().remove(BREAKPOINT_TIMEOUT_MILLIS);
      assertThat(events).as("the events before the timeout").isNotNull();
    } while (events.stream().noneMatch(BreakpointEvent.class::isInstance));
  }

  /** Returns the maximum of a nested numeric field over the instances of {@code className}. */
  long readMaximum(String className, String... fieldNames) {
    long maximum = Long.MIN_VALUE;
    for (Value value : getClass(className).instances(0)) {
      for (String fieldName : fieldNames) {
        ObjectReference object = (ObjectReference) value;
        value = object.getValue(object.referenceType().fieldByName(fieldName));
      }
      maximum = Math.max(maximum, ((PrimitiveValue) value).longValue());
    }
    return maximum;
  }

  private ReferenceType getClass(String className) {
    return machine.classesByName(className).getFirst();
  }

  /** Resumes the suspended thread. */
  @Override
  public void close() {
    machine.dispose();
  }
}
