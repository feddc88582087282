package io.deltaspan.control.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.Json;
import io.deltaspan.storage.StoredParts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListingTest {
  @ParameterizedTest
  @CsvSource({"0, 1, 1", "100000, 6, 2", "300, 2000, 300"})
  void listsEveryCopyInPagesOfBoundedSize(int artifactCount, int partCount, int distinctCount) {
    List<StoredParts> artifacts =
        IntStream.range(0, artifactCount)
            .mapToObj(
                index -> {
                  int firstPart = index % distinctCount;
                  return new StoredParts(
                      7_000_000_000L + 2L * index,
                      IntStream.range(firstPart, firstPart + partCount).toArray());
                })
            .toList();
    Iterator<StoredParts> listed =
        NodeProtocol.Listing.iteratePages(
            firstId -> {
              byte[] page =
                  Json.encode(
                      NodeProtocol.Listing.collectPage(
                          artifacts.stream()
                              .filter(each -> each.artifactId() >= firstId)
                              .iterator()));
              assertThat(page.length).isLessThan(400_000);
              return Json.decode(page, NodeProtocol.Listing.class);
            });
    List<StoredParts> actual = new ArrayList<>();
    listed.forEachRemaining(actual::add);
    assertThat(Arrays.equals(Json.encode(actual), Json.encode(artifacts))).isTrue();
  }
}
