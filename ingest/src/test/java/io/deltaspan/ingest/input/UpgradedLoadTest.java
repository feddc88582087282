package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.LoadRequest.InputFile;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.edges.InputRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A load that an earlier release accepted gives that release's graph, or fails. */
class UpgradedLoadTest extends LoadFixture {
  /** A slash stands for a line feed, and a plus separates files. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '`',
      textBlock =
          """
          u,v,km,oneway/1,2,5,no ! ! 2 ! 'oneway' now gives the direction
          u,v,cost,reverse_cost/1,2,5,6 ! ! 2 ! 'reverse_cost' now gives the reverse_weight
          km,u,v/5,1,2+7,2,3 ! ! 2 ! takes that of the first file
          u,v,km/1,-2,5 ! ! 2 ! the id -2
          id,von,nach,km/9,1,2,5 ! von,nach,km ! 3 ! 'id' now gives the edge_id
          id,a,b,km/9,1,2,5 ! source=a,target=b,weight=km ! 3 ! 'id' now gives the edge_id
          edge_id,source,target,weight/0," a",b,5 ! ! 3 ! keeps the white space
          u,v,cost,reverse_cost/1,2,5,6/3,4,-1,-1 ! ! 3 ! the job was accepted before the upgrade
          id,u,v,km,name/9,1,2,5,a ! ! 1 !
          id,u,v,km,time/9,1,2,5,6 ! weight=time ! 1 !
          id,von,nach,km/9,1,2,5 ! id,von,nach,km ! 1 !
          9,1,2,5 ! edge_id,source,target,weight ! 1 !
          u,v,km/a,-2,5+2,3,7 ! ! 1 !
          p sp 3 1/a 1 2 5 ! ! 1 !
          """)
  void failsOnlyUnderRulesThatDiffer(String texts, String columns, int firstVersion, String cause) {
    LoadRequest request =
        createRequest(
                Stream.of(texts.split("\\+"))
                    .map(text -> upload("a", text.replace('/', '\n')))
                    .toArray(InputFile[]::new))
            .withField("columns", columns == null ? null : List.of(columns.split(",")));
    List<String> edges = load(request).edges();
    assertThat(edges).isNotEmpty();
    for (InputRules rules : InputRules.values()) {
      acceptedRules = rules;
      if (rules.compareTo(InputRules.valueOf("VERSION_" + firstVersion)) < 0) {
        assertThat(load(request).error()).contains(cause).endsWith("submit it again");
      } else {
        assertThat(load(request).edges()).isEqualTo(edges);
      }
    }
  }

  @Test
  void keepsTheArithmeticOfTheFirstRelease() {
    InputFile file = upload("a", "1,2,0.12345678901234567\n2,3,1000\n");
    assertThat(load(file).format()).isNotEqualTo(WeightFormat.FLOAT64);
    acceptedRules = InputRules.VERSION_1;
    assertThat(load(file).format()).isEqualTo(WeightFormat.FLOAT64);
    assertThat(load(file).notes()).singleElement().asString().doesNotContain("exact sum");
  }

  @Test
  void failsForTheHeaderOfPig() throws IOException {
    Path parts = Files.createDirectory(importDirectory.resolve("pig"));
    Files.writeString(parts.resolve(".pig_header"), "weight\tsource\ttarget\n");
    Files.writeString(parts.resolve("part-0"), "50\t1\t2\n");
    acceptedRules = InputRules.VERSION_2;
    assertThat(load(new InputFile("pig", null)).error()).contains(".pig_header is now");
  }
}
