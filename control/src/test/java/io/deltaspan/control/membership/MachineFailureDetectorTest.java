package io.deltaspan.control.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.membership.MachineFailureDetector.Probes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MachineFailureDetectorTest {
  private static final long DEADLINE_NANOS = 100;

  private final List<Probes> nodes =
      new ArrayList<>(Collections.nCopies(4, new Probes("lost", 10, 50)));

  @Test
  void needsAnAnswerFromAnotherMachineAndNoneFromTheSame() {
    assertThat(MachineFailureDetector.findSilentMachines(nodes, DEADLINE_NANOS)).isEmpty();
    nodes.add(new Probes("other", 120, Long.MAX_VALUE));
    assertThat(MachineFailureDetector.findSilentMachines(nodes, DEADLINE_NANOS))
        .containsExactly("lost");
    nodes.add(new Probes("lost", 60, Long.MAX_VALUE));
    assertThat(MachineFailureDetector.findSilentMachines(nodes, DEADLINE_NANOS)).isEmpty();
  }

  @Test
  void needsFourOverdueProbes() {
    nodes.set(0, new Probes("lost", 10, 110));
    nodes.add(new Probes("other", 120, Long.MAX_VALUE));
    assertThat(MachineFailureDetector.findSilentMachines(nodes, DEADLINE_NANOS)).isEmpty();
  }
}
