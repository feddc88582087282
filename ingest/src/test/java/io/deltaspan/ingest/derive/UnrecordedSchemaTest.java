package io.deltaspan.ingest.derive;

import static io.deltaspan.tables.schema.ColumnRole.DIRECTION;
import static io.deltaspan.tables.schema.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.schema.ColumnRole.REVERSE_WEIGHT;
import static io.deltaspan.tables.schema.ColumnRole.SOURCE;
import static io.deltaspan.tables.schema.ColumnRole.TARGET;
import static io.deltaspan.tables.schema.ColumnRole.WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.api.Change;
import io.deltaspan.ingest.input.InputSchema;
import io.deltaspan.ingest.legacy.UnrecordedSchema;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A snapshot that was stored without a schema takes a change only if the options settle its
 * columns.
 */
class UnrecordedSchemaTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      update edge_id,weight 0,7                            | 0:1>2:7
      update 0,7                                           | 0:1>2:7
      update edge_id,weight,time 0,7,8                     | !could be the weight
      update edge_id,time 0,7                              | !--columns weight=NAME
      update edge_id,time 0,7 --columns=weight=time        | 0:1>2:7
      add source,target,weight 2,3,1.250                   | !--decimal-separator
      add source,target,weight 2,3,1.25                    | 0:1>2:5 1:2>3:1.25
      add from,to,weight 2,3,1                             | !--columns source=NAME
      add source,target,weight,oneway 2,3,1,no             | !--direction-values
      add 2,3,1                                            | !--columns source,target,weight
      add 2,3,1 --columns=source,target,weight && add 3,4,1 | !--columns source,target,weight
      """)
  void derivesFromTheFirstRelease(String changes, String expected) {
    assertOutcome(
        "1,2,5", UnrecordedSchema.recoverFromLoad(null, null, List.of(), 1), changes, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      add id,from,to,time,weight,dir 9,3,2,2.500,4,1 | 0:1>2:5/5 2:2>3:2500/2500
      update id,time 0,7                             | !did not use 'id'
      update edge_id,weight 0,7                      | !did not use 'weight'
      update edge_id,time,weight 0,7,8               | 0:1>2:7/7
      """)
  void recoversALoadFromItsOptionsAndNotes(String changes, String expected) {
    InputSchema schema =
        UnrecordedSchema.recoverFromLoad(
            Map.of(SOURCE, "to", TARGET, "from", WEIGHT, "time", DIRECTION, "dir"),
            Map.of(
                "columns",
                "source=to,target=from,weight=time",
                "decimal_separator",
                ",",
                "direction_values",
                "0=forward,1=both"),
            List.of(
                "skipped 1 row(s) that have no arc with a weight",
                "columns: source='to', target='from', weight='time', direction='dir'; ignored: 'id', column 2, 'weight'"),
            1);
    assertOutcome("from,to,km,oneway 1,2,5,no", schema, changes, expected);
  }

  @Test
  void asksForTheDecimalMarkThatTheLoadDetected() {
    InputSchema schema =
        UnrecordedSchema.recoverFromLoad(
            Map.of(SOURCE, "u", TARGET, "v", WEIGHT, "km"), Map.of(), List.of(), 1);
    assertOutcome("u|v|km 1|2|1,5", schema, "update edge_id|km 0|1.250", "!--decimal-separator");
  }

  @Test
  void refusesAnIdColumnThatTheLoadOfADerivedSnapshotIgnored() {
    StoredSnapshot base =
        new ChangeScript(directory)
            .loadTable("edge_id,u,v,km 1,1,2,5 0,2,3,6 --columns=edge_id=-")
            .withSchema(
                UnrecordedSchema.recoverFromDerivation(
                    Map.of(SOURCE, "u", TARGET, "v", WEIGHT, "km")));
    Throwable error =
        catchThrowable(
            () -> base.deriveText(Map.of(Change.REMOVE_EDGES, "edge_id\n1\n"), Map.of(), 1 << 30));
    assertThat(error).hasMessageContaining("--columns edge_id=edge_id");
  }

  @Test
  void skipsACommentThatResemblesAnIgnoredColumnOfUnknownContent() {
    StoredSnapshot base =
        new ChangeScript(directory)
            .loadTable("u,v,km,name 1,2,5,a 2,3,6,b")
            .withSchema(
                UnrecordedSchema.recoverFromLoad(
                    Map.of(SOURCE, "u", TARGET, "v", WEIGHT, "km"),
                    Map.of(),
                    List.of("columns: weight='km'; ignored: 'name'"),
                    2));
    Throwable error =
        catchThrowable(
            () -> base.deriveText(Map.of(Change.REMOVE_EDGES, "# Name\n1\n"), Map.of(), 1 << 30));
    assertThat(error).isNull();
  }

  @Test
  void asksForIdsIfThoseOfSkippedRowsAreUnknown() {
    InputSchema schema =
        UnrecordedSchema.recoverFromLoad(
            Map.of(SOURCE, "u", TARGET, "v", WEIGHT, "w", EDGE_ID, "id"),
            Map.of(),
            List.of("skipped 1 row(s) that have no arc with a weight"),
            1);
    assertOutcome(
        "id,u,v,w 4,1,2,5", schema, "add id,u,v,w 2,2,3,1 && add u,v,w 3,4,1", "!edge_id column");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      update edge_id,cost 0,7 --columns=edge_id,cost                                   | !one direction or to both
      update id,cost,reverse_cost 0,7,8 --columns=id,cost,reverse_cost                 | 0:1>2:7/8
      add id,u,v,cost,oneway 7,2,3,1,1 --columns=id,u,v,cost,oneway                    | !--direction-values
      add id,u,v,cost,oneway 7,2,3,1,1 --columns=id,u,v,cost,oneway --direction_values=1=both | 0:1>2:5/5 7:2>3:1/1
      remove id 0                                                                      | !--columns edge_id=NAME
      update edge_id,cost,reverse_cost 0,7,8 | !--columns weight=cost,edge_id=edge_id,reverse_weight=reverse_cost
      add id,u,v,cost 7,2,3,1.250 --columns=id,u,v,cost,direction=-                    | !--decimal-separator
      add id,u,v,cost 7,2,3,1.25 --columns=id,u,v,cost,direction=-                     | 0:1>2:5/5 7:2>3:1.25
      add u,v,cost 2,3,1.25 --columns=u,v,cost,direction=-                             | !give the added edges an edge_id column
      """)
  void derivesFromADerivedSnapshot(String changes, String expected) {
    InputSchema schema =
        UnrecordedSchema.recoverFromDerivation(
            Map.of(
                SOURCE,
                "u",
                TARGET,
                "v",
                WEIGHT,
                "cost",
                REVERSE_WEIGHT,
                "reverse_cost",
                DIRECTION,
                "oneway"));
    assertOutcome("u,v,cost,oneway 1,2,5,no", schema, changes, expected);
  }

  private void assertOutcome(String base, InputSchema schema, String changes, String expected) {
    ChangeScript script = new ChangeScript(directory);
    script.assertOutcome(script.loadTable(base).withSchema(schema), changes, expected);
  }
}
