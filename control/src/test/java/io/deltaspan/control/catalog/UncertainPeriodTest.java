package io.deltaspan.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.TestRequests;
import io.deltaspan.control.legacy.UncertainPeriods;
import io.deltaspan.control.model.JobStatus;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The dates that release 0.2.0 marked as uncertain age as they did in that release. */
class UncertainPeriodTest {
  private static final long DAY_MILLIS = 86_400_000;

  private final Catalog catalog = new Catalog(() -> {});

  @Test
  void agesAnUncertainDateFromItsLatestTimeAlsoAfterARestore() throws IOException {
    applyEntry(900, null);
    applyEntry(600, 400L);
    applyEntry(610, 400L);
    ByteArrayOutputStream image = new ByteArrayOutputStream();
    catalog.saveSnapshot(image);
    catalog.restoreSnapshot(new ByteArrayInputStream(image.toByteArray()));
    assertThat(computeAgeDays(900, 1020)).isEqualTo(120);
    assertThat(computeAgeDays(600, 1020)).isEqualTo(20);
    assertThat(computeAgeDays(610, 1020)).isEqualTo(10);
  }

  @Test
  void limitsTheErrorByTheFirstCertainDate() {
    applyEntry(1000, 400L);
    assertThat(computeAgeDays(1000, 1050)).isZero();
    applyEntry(1002, null);
    applyEntry(500, null);
    assertThat(computeAgeDays(1000, 1050)).isEqualTo(48);
    assertThat(computeAgeDays(1002, 1050)).isEqualTo(48);
  }

  @Test
  void mergesTheOldestPeriodsWithoutIncreasingAnAge() {
    int periodCount = 2 * UncertainPeriods.MAX_PERIODS;
    for (int day = 0; day < periodCount; day++) {
      applyEntry(day, 5000L);
      applyEntry(5000 + day, null);
    }
    for (int day = 0; day < periodCount; day++) {
      assertThat(computeAgeDays(day, 10_000)).isEqualTo(5000 - day);
    }
  }

  @Test
  void keepsAPeriodOpenUnderALaterReleaseWhoseClockIsBehind() {
    applyEntry(600, 400L);
    catalog.applyCommand(Catalog.encodeCommand(2, 601 * DAY_MILLIS, new Command.Resume(null)));
    assertThat(computeAgeDays(600, 1020)).isEqualTo(20);
  }

  private void applyEntry(long day, @Nullable Long errorDays) {
    Long errorMillis = errorDays == null ? null : errorDays * DAY_MILLIS;
    catalog.applyCommand(
        Catalog.encodeEntry(
            new Catalog.LogEntry(
                1, day * DAY_MILLIS, null, null, errorMillis, null, new Command.Resume(null))));
  }

  private long computeAgeDays(long day, long currentDay) {
    JobStatus job =
        JobStatus.createQueued(1, TestRequests.createLoad("roads", null), day * DAY_MILLIS);
    return Math.max(0, currentDay - catalog.completeDates(job).clientTimeMillis() / DAY_MILLIS);
  }
}
