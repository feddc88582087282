package io.deltaspan.query.result;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.hierarchy.build.IndexOutput;

/** Whether jobs can use a snapshot's index. */
public enum IndexState {
  NONE,
  BUILDING,
  READY,
  /**
   * Not built, since a plain search is as fast: the graph contracts poorly, or every addition
   * rounds.
   */
  UNUSED,
  FAILED;

  /** Returns the artifact id of the index that jobs should use, or 0 if there is none. */
  public static long findUsableIndex(SnapshotRecord snapshot) {
    CommittedStage index = snapshot.index();
    return index != null && StageOutput.decodeDetail(index, IndexOutput.class).useful()
        ? index.artifactId()
        : 0;
  }

  public static IndexState readState(SnapshotRecord snapshot, ControlPlane control) {
    if (snapshot.index() != null) {
      return findUsableIndex(snapshot) != 0 ? READY : UNUSED;
    }
    try {
      JobState state =
          snapshot.indexJobId() == null
              ? null
              : control.getJobStatus(snapshot.indexJobId()).state();
      return state == null
          ? NONE
          : state == JobState.FAILED || state == JobState.CANCELLED ? FAILED : BUILDING;
    } catch (DeltaspanException failure) {
      if (failure.getCode() == ErrorCode.NOT_FOUND) {
        return NONE;
      }
      throw failure;
    }
  }
}
