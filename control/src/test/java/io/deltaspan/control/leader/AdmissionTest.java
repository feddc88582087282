package io.deltaspan.control.leader;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.control.catalog.ClusterSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final ClusterSettings SETTINGS = new ClusterSettings("cluster", 2, true, false);

  @Test
  void refusesToDrainALiveNodeWhileTooManyOthersAreDown() {
    List<Member> members = TestMembers.createUp(1, 2, 3, 4, 5);
    members.add(TestMembers.createDown(6, true));
    assertThatThrownBy(() -> Admission.checkDrain(1, SETTINGS, members))
        .hasMessageContaining("would leave 4 machines that are up");
    assertThatCode(() -> Admission.checkDrain(6, SETTINGS, members)).doesNotThrowAnyException();
    members.addAll(TestMembers.createUp(7));
    assertThatCode(() -> Admission.checkDrain(1, SETTINGS, members)).doesNotThrowAnyException();
  }
}
