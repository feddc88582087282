package io.deltaspan.control.membership;

import io.deltaspan.control.TestRequests;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.storage.BlobSpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Members for tests. Node {@code n} is on machine {@code n % 10}, at address {@code address<n>}.
 */
public final class TestMembers {
  private TestMembers() {}

  public static Member createMember(
      int id, NodeEntry.Lifecycle lifecycle, boolean live, boolean overdue) {
    return createMember(id, id % 10, lifecycle, live, overdue);
  }

  public static Member createOnOwnMachine(int id) {
    return createMember(id, id, NodeEntry.Lifecycle.ACTIVE, true, false);
  }

  private static Member createMember(
      int id, int machineIndex, NodeEntry.Lifecycle lifecycle, boolean live, boolean overdue) {
    NodeEntry.Registration registration =
        TestRequests.createRegistration("disk" + id, "machine" + machineIndex, "address" + id);
    return createMember(new NodeEntry(id, registration, lifecycle), live, overdue);
  }

  private static Member createMember(NodeEntry entry, boolean live, boolean overdue) {
    return new Member(entry, live, overdue, null, 0, createReport(1L << 30), 0, 100);
  }

  public static Member createInZone(int id, String zone) {
    return createInZone(id, zone, 1000);
  }

  public static Member createInZone(int id, String zone, long memoryBytes) {
    NodeEntry.Registration registration =
        new NodeEntry.Registration(
            "disk" + id,
            "process",
            "machine" + id,
            zone,
            "address" + id,
            "http",
            1,
            1,
            memoryBytes,
            0,
            0,
            "/data");
    return createMember(new NodeEntry(id, registration, NodeEntry.Lifecycle.ACTIVE), true, false);
  }

  public static Member createWithMemory(int id, long memoryBytes, int threadCount) {
    return createWithResources(id, memoryBytes, threadCount, 0, 1L << 30, true);
  }

  public static Member createWithDisk(int id, long diskBytes, long freeBytes, boolean live) {
    return createWithResources(id, 1000, 1, diskBytes, freeBytes, live);
  }

  private static Member createWithResources(
      int id, long memoryBytes, int threadCount, long diskBytes, long freeBytes, boolean live) {
    NodeEntry.Registration registration =
        new NodeEntry.Registration(
            "disk" + id,
            "process",
            "machine" + id,
            "",
            "address" + id,
            "http",
            threadCount,
            1,
            memoryBytes,
            diskBytes,
            0,
            "/data");
    NodeEntry entry = new NodeEntry(id, registration, NodeEntry.Lifecycle.ACTIVE);
    return new Member(entry, live, false, null, 0, createReport(freeBytes), 0, 100);
  }

  private static BlobSpace.Report createReport(long freeBytes) {
    return new BlobSpace.Report(0, freeBytes, 0, Map.of());
  }

  public static Member withDisk(Member member, BlobSpace.Report disk) {
    return new Member(member.entry(), member.live(), false, null, 0, disk, 0, 100);
  }

  public static Member createDown(int id, boolean overdue) {
    return createMember(id, NodeEntry.Lifecycle.ACTIVE, false, overdue);
  }

  public static List<Member> createUp(int... ids) {
    return Arrays.stream(ids)
        .mapToObj(id -> createMember(id, NodeEntry.Lifecycle.ACTIVE, true, false))
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
