package io.deltaspan.ingest.input;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.LoadRequest.InputFile;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each row has the files a, b and so on, with + between files and / between lines. */
class InputColumnsTest extends LoadFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          km,to,from/5,2,1 + 4,3,2 !
          + km,to,from + 5,2,1 + # part/4,3,2 !
          name,km,b,a/x,5,2,1 + y,4,3,2 ! source=a,target=b
          km,to,from/5,2,1 + 2 3 4 !
          km,to,from/5,2,1 + Source;Target;KM/2;3;4 !
          u,v,weight/1,2,5 + u,v,w/2,3,4 + u,v,minutes !
          u,v,km/1,2,5 + u,v,length_km/2,3,4 ! weight=km|length_km
          """)
  void combinesPartsThatAgree(String files, String columns) {
    assertThat(load(createPartsRequest(files, columns)).edges())
        .containsExactly("0:1>2:5", "1:2>3:4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '`',
      textBlock =
          """
          u,v,minutes/1,2,5 + u,v,seconds/2,3,4 ! ! a is the column 'minutes', but that of b is 'seconds'
          u,v,km/1,2,5 + u,v,miles/2,3,4 ! source,target,weight ! 'weight=km|miles'
          u,v,w,oneway/1,2,5,no + u,v,w/2,3,4 ! ! a has a column for the direction, but b has none
          u,v,cost/1,2,5 + u,v,cost,rcost/2,3,4,1 ! ! --columns reverse_weight=-
          4,2,3 + km,from,to/5,1,2 ! ! a has no header, and may or may not have the column order of b
          4,2,3 + km,from,to ! ! a has no header, and may or may not have the column order of b
          km,u,v/5,1,2 + u,v,km/1,2,5 + 2,3,4 ! ! c has no header
          weight,source,target/5,1,2 + 4,2,3 ! source,target,weight ! b has no header
          """)
  void refusesPartsThatDisagree(String files, String columns, String expected) {
    assertThat(load(createPartsRequest(files, columns)).error()).contains(expected);
  }

  @Test
  void continuesTheTableOfAnEncodedPart() {
    LoadRequest request =
        createRequest(upload("a", "to,from\nB,A\n".getBytes(UTF_16)), upload("b", "C,B\n"));
    assertThat(load(request.withField("default_weight", "1")).edges())
        .containsExactly("0:'A'>'B':1", "1:'B'>'C':1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '`',
      textBlock =
          """
          1,2,5 ! ! source=column 1, target=column 2, weight=column 3
          ,u,v,km,time/0,1,2,5,6 ! weight=km ! source='u', target='v', weight='km'; ignored: column 1, 'time'
          u,v,km,a/1,2,5,x + src,v,km,b/2,3,4,z ! ! source='u' or 'src', target='v', weight='km'; ignored: 'a', 'b'
          """)
  void reportsEveryColumn(String files, String columns, String expected) {
    LoadRequest request = createPartsRequest(files, columns);
    Outcome outcome =
        runWorkers(
            worker -> {
              LoadedEdges edges = readEdges(worker, request);
              assertThat(edges.notes()).containsExactly("columns: " + expected);
              return edges;
            });
    assertThat(outcome.error()).isEmpty();
  }

  private LoadRequest createPartsRequest(String files, String columns) {
    String[] texts = files.replace('/', '\n').split(" ?\\+ ", -1);
    List<InputFile> inputs =
        IntStream.range(0, texts.length)
            .mapToObj(index -> upload(Character.toString('a' + index), texts[index]))
            .toList();
    return createRequest(inputs.toArray(InputFile[]::new))
        .withField("columns", columns == null ? null : columns.split(","));
  }
}
