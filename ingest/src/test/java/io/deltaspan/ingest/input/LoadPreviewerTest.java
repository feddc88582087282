package io.deltaspan.ingest.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.LoadPreview;
import io.deltaspan.api.LoadPreviewRequest;
import io.deltaspan.api.LoadRequest;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A dry run agrees with the load on what it has read. A slash is a line feed, & ends a file. */
class LoadPreviewerTest extends LoadFixture {
  private static String getName(String directory, int index) {
    return directory + "/part" + index;
  }

  private static String[] splitFiles(String text) {
    return text.replace('/', '\n').split("&");
  }

  private LoadPreview previewFiles(String directory, String[] texts) {
    List<LoadPreviewRequest.Excerpt> excerpts =
        IntStream.range(0, texts.length)
            .mapToObj(
                index -> {
                  byte[] bytes = texts[index].getBytes(UTF_8);
                  return new LoadPreviewRequest.Excerpt(
                      getName(directory, index),
                      bytes.length,
                      List.of(
                          new LoadPreviewRequest.Range(
                              0, Base64.getEncoder().encodeToString(bytes))),
                      null);
                })
            .toList();
    return LoadPreviewer.previewLoad(
        new LoadPreviewRequest(createRequest(), excerpts), new ImportDirectories(List.of()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
      a           ! u,v,length_km/1,2,5/&u,v,length_m/2,3,4/
      a           ! id,u,v,km/7,1,2,5/&u,v,km/2,3,4/
      oneway=false ! u,v,km/1,2,5/
      a           ! u,v,km,name/1,2,5,x/2,3,4
      a           ! Road network 2026/1 2 5/2 3 4/
      a           ! u,v,km/1,2,5/&u,v,km/Printed,Page,1/
      a           ! u,v,km/
      a           ! u,v,km/A,B,5/#C,D,4/
      """)
  void throwsTheErrorOfTheLoad(String directory, String text) {
    String[] texts = splitFiles(text);
    String error =
        load(createRequest(
                IntStream.range(0, texts.length)
                    .mapToObj(index -> upload(getName(directory, index), texts[index]))
                    .toArray(LoadRequest.InputFile[]::new)))
            .error();
    assertThat(error).startsWith("INVALID_INPUT ");
    assertThatThrownBy(() -> previewFiles(directory, texts)).hasMessage(error.split(" ", 2)[1]);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
      u,v,km/1,2.0,5/                      ! 2
      u,v,km/A,2.0,5/                      ! 2.0
      u,v,km/1,2,5/A,B,4/&u,v,km/2,A,5/    ! 2
      """)
  void printsIdsAsTheLoadReadsThem(String text, String target) {
    assertThat(previewFiles("a", splitFiles(text)).files().getFirst().edges().getFirst().target())
        .isEqualTo(target);
  }

  @Test
  void tellsAHeaderThatStartsWithANumberSignFromAComment() {
    LoadPreview preview = previewFiles("a", splitFiles("# May/#,u,v,km/1,1,2,5/"));
    assertThat(preview.files().getFirst().skippedLines())
        .map(LoadPreview.SkippedLine::reason)
        .containsExactly("comment", "header");
  }
}
