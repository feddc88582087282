package io.deltaspan.control.scheduler;

import static io.deltaspan.control.TestRequests.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.Role;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.TestRequests;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.TestMembers;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.TokenLimits;
import io.deltaspan.storage.BlobSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Seven empty machines with 100 GiB each have a capacity of 100 GiB. */
class DiskBudgetTest {
  private static final long GIB = 1L << 30;
  private static final long ARTIFACT_ID = 9;

  private final Catalog catalog = new Catalog(() -> {});
  private final List<Member> members = new ArrayList<>();
  private final StageDriver driver =
      new StageDriver() {
        @Override
        public RunningStage startStage(StageAssignment assignment) {
          throw new UnsupportedOperationException();
        }
      };
  private final DiskBudget budget = new DiskBudget(catalog, () -> members, _ -> 0, driver);

  @BeforeEach
  void registerNodes() {
    for (int id = 1; id <= 7; id++) {
      Member member = TestMembers.createOnOwnMachine(id);
      applyCommand(new Command.RegisterNode(member.entry().registration(), null, 2));
      members.add(member);
    }
    reportWrittenBytes(0);
  }

  private JsonNode applyCommand(Command command) {
    return Catalog.decodeResponse(catalog.applyCommand(Catalog.encodeCommand(1, 0, command)));
  }

  /** Three nodes have a copy of what an open stage has written. */
  private void reportWrittenBytes(long copyBytes) {
    members.replaceAll(
        member -> {
          long storedBytes = member.getId() <= 3 ? copyBytes : 0;
          long freeBytes = 100 * GIB + BlobSpace.RESERVED_BYTES - storedBytes;
          return TestMembers.withDisk(
              member,
              new BlobSpace.Report(0, freeBytes, storedBytes, Map.of(ARTIFACT_ID, storedBytes)));
        });
  }

  private static Member withStoredBytes(Member member, long storedBytes) {
    long freeBytes = 100 * GIB + BlobSpace.RESERVED_BYTES - storedBytes;
    return TestMembers.withDisk(member, new BlobSpace.Report(0, freeBytes, storedBytes, Map.of()));
  }

  private static JobRequest createLoad(long diskGibibytes) {
    ObjectNode fields =
        Json.MAPPER.valueToTree(TestRequests.createLoad("g" + UUID.randomUUID(), null));
    return Json.fromTree(fields.put("disk_bytes", diskGibibytes * GIB), JobRequest.class);
  }

  private JobRecord submitLoad(long diskGibibytes) {
    JobRequest request = createLoad(diskGibibytes);
    budget.reserveBytes(request);
    JobStatus job = Json.fromTree(applyCommand(new Command.SubmitJob(request)), JobStatus.class);
    budget.releaseBytes(request);
    return catalog.getEntry(job.jobId()).job();
  }

  @Test
  void countsASubmissionBeforeItsCommit() {
    JobRequest first = createLoad(50);
    budget.reserveBytes(first);
    assertThat(budget.getStatus().headroomBytes()).isEqualTo(40 * GIB);
    assertFails(ErrorCode.BUSY, "retry when unfinished", () -> submitLoad(50));
    budget.releaseBytes(first);
    submitLoad(50);
    assertThat(budget.getStatus().headroomBytes()).isEqualTo(40 * GIB);
  }

  @Test
  void stopsAStageThatWouldTakeTheRoomForRepairOrOfAnotherJob() {
    JobRecord job = submitLoad(10);
    JobRecord other = submitLoad(40);
    reportWrittenBytes(50 * GIB);
    assertThat(budget.findOverrun(job, ARTIFACT_ID)).isEmpty();
    reportWrittenBytes(60 * GIB);
    assertThat(budget.findOverrun(job, ARTIFACT_ID)).isPresent();
    reportWrittenBytes(0);
    assertThat(budget.findShortage(job)).as("the next attempt").isPresent();
    assertThat(budget.findShortage(other, 40 * GIB)).isEmpty();
    assertThat(budget.getStatus().headroomBytes()).isGreaterThan(39 * GIB);
  }

  @Test
  void stopsJobsThatOutgrowTheirEstimatesAtTheQuota() {
    applyCommand(
        new Command.IssueToken(
            "ana", "hash", Role.ANALYST, false, null, new TokenLimits(20 * GIB, null)));
    JobRecord job = submitLoad(5);
    JobRecord other = submitLoad(5);
    assertThat(budget.findShortage(job, 12 * GIB)).isEmpty();
    assertThat(budget.findShortage(job, 12 * GIB)).as("a repeated check").isEmpty();
    assertThat(budget.findShortage(other, 9 * GIB).orElseThrow()).hasMessageContaining("quota");
    assertFails(ErrorCode.INSUFFICIENT_CAPACITY, "quota", () -> submitLoad(4));
    assertThat(budget.findShortage(job, 16 * GIB).orElseThrow()).hasMessageContaining("quota");
  }

  @Test
  void completesAnAcceptedJobInTheRoomThatRepairLeaves() {
    JobRecord job = submitLoad(80);
    members.subList(0, 2).clear();
    members.set(
        0,
        TestMembers.withDisk(members.getFirst(), new BlobSpace.Report(0, 50 * GIB, 0, Map.of())));
    assertThat(budget.getStatus().headroomBytes()).isNegative();
    assertFails(ErrorCode.BUSY, "room for repair", () -> submitLoad(1));
    assertThat(budget.findShortage(job, 80 * GIB)).isEmpty();
    members.subList(3, 5).clear();
    assertThat(budget.findShortage(job)).as("shortage on three machines").isPresent();
  }

  @Test
  void countsTheBlobsOfAnotherHistoryAsNoCapacity() {
    members.replaceAll(member -> withStoredBytes(member, 30 * GIB));
    // That of empty machines with 70 GiB each.
    assertThat(
            new DiskBudget(catalog, () -> members, _ -> 30 * GIB, driver)
                .getStatus()
                .capacityBytes())
        .isEqualTo(63 * GIB);
  }

  @Test
  void countsDeletedBlobsAsStoredWhileCollectionIsSuspended() {
    members.replaceAll(member -> withStoredBytes(member, 30 * GIB));
    long headroomBytes = budget.getStatus().headroomBytes();
    applyCommand(new Command.RecordLostCommit("a lost commit"));
    assertThat(budget.getStatus().headroomBytes()).isEqualTo(headroomBytes - 70 * GIB);
    assertFails(ErrorCode.BUSY, "'deltaspan cluster resume'", () -> submitLoad(50));
    applyCommand(new Command.Resume(null));
    submitLoad(50);
  }

  @Test
  void countsAnOpenStageOnceWhileCollectionIsSuspended() {
    applyCommand(new Command.RecordLostCommit("a lost commit"));
    JobRecord job = submitLoad(80);
    reportWrittenBytes(80 * GIB);
    assertThat(budget.findShortage(job, 80 * GIB)).isEmpty();
  }

  @Test
  void advisesARetryIfNodesAreDown() {
    members.replaceAll(member -> withStoredBytes(member, 30 * GIB));
    members.set(0, TestMembers.createDown(1, false));
    assertFails(ErrorCode.BUSY, "retry when the nodes that are down (1)", () -> submitLoad(100));
    members.set(0, withStoredBytes(TestMembers.createOnOwnMachine(1), 30 * GIB));
    submitLoad(100);
  }

  @Test
  void countsOnlyOneCopyOnALargeDisk() {
    members.subList(3, 7).clear();
    members.set(
        0,
        TestMembers.withDisk(members.getFirst(), new BlobSpace.Report(0, 9000 * GIB, 0, Map.of())));
    assertFails(ErrorCode.BUSY, "of disk", () -> submitLoad(91));
    submitLoad(89);
  }

  @Test
  void countsTheCopiesOnAFullDisk() {
    members.set(
        0,
        TestMembers.withDisk(members.getFirst(), new BlobSpace.Report(0, 0, 100 * GIB, Map.of())));
    members.add(TestMembers.withDisk(TestMembers.createOnOwnMachine(8), members.getLast().disk()));
    assertThat(budget.getStatus().capacityBytes()).isBetween(120 * GIB - 1, 120 * GIB);
  }

  @Test
  void countsAFullDiskAmongFiveAsALostMachine() {
    members.subList(0, 2).clear();
    members.set(0, TestMembers.withDisk(members.getFirst(), BlobSpace.Report.EMPTY));
    assertThat(budget.getStatus().capacityBytes()).isEqualTo(90 * GIB);
  }
}
