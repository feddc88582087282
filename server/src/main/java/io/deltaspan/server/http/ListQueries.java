package io.deltaspan.server.http;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The query parameters that filter and page lists. */
final class ListQueries {
  private static final Pattern WHITE_SPACE = Pattern.compile("\\s+");
  private static final int MAX_SEARCH_WORDS = 8;

  private ListQueries() {}

  static JobFilter parseJobFilter(ApiRequest request, List<JobKind> kinds) {
    List<String> words =
        WHITE_SPACE
            .splitAsStream(request.findQueryParameter("search").orElse(""))
            .filter(word -> !word.isEmpty())
            .toList();
    if (words.size() > MAX_SEARCH_WORDS) {
      throw createRefusal(
          "search", "at most " + MAX_SEARCH_WORDS + " words", String.join(" ", words));
    }
    return new JobFilter(
        parseConstant(request, "state", List.of(JobState.values())),
        parseConstant(request, "kind", kinds),
        request.findQueryParameter("snapshot").orElse(null),
        request.findQueryParameter("user").orElse(null),
        words,
        parseJobNumber(request, "after"),
        parseJobNumber(request, "before"),
        request.findQueryParameter("limit").isPresent() ? parseLimit(request) : null);
  }

  static Stream<SnapshotRecord> streamSnapshots(ApiRequest request, ControlPlane control) {
    String prefix = request.findQueryParameter("prefix").orElse("");
    String afterName = getAfterName(request);
    int limit = parseLimit(request);
    if (!prefix.isEmpty() && prefix.compareTo(afterName) > 0) {
      // No name contains this character, so none lies between this one and the prefix.
      int last = prefix.length() - 1;
      afterName =
          prefix.substring(0, last) + (char) (prefix.charAt(last) - 1) + Character.MAX_VALUE;
    }
    return control
        .streamSnapshots(afterName)
        .takeWhile(snapshot -> snapshot.name().startsWith(prefix))
        .limit(limit);
  }

  static String getAfterName(ApiRequest request) {
    return request.findQueryParameter("after").orElse("");
  }

  static int parseLimit(ApiRequest request) {
    int limit = request.getCount("limit", Integer.MAX_VALUE);
    if (limit == 0) {
      throw createRefusal("limit", "at least 1", "0");
    }
    return limit;
  }

  private static @Nullable Long parseJobNumber(ApiRequest request, String name) {
    String jobId = request.findQueryParameter(name).orElse(null);
    if (jobId != null && JobStatus.parseId(jobId) < 0) {
      throw createRefusal(name, "a job id such as job-3", jobId);
    }
    return jobId == null ? null : JobStatus.parseId(jobId);
  }

  private static <T> @Nullable T parseConstant(ApiRequest request, String name, List<T> constants) {
    String text = request.findQueryParameter(name).orElse(null);
    List<String> names =
        constants.stream().map(each -> each.toString().toLowerCase(Locale.ROOT)).toList();
    if (text != null && !names.contains(text)) {
      throw createRefusal(name, "one of " + String.join(", ", names), text);
    }
    return text == null ? null : constants.get(names.indexOf(text));
  }

  private static DeltaspanException createRefusal(String name, String expectation, String text) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT, name + " must be " + expectation + ", not '" + text + "'");
  }
}
