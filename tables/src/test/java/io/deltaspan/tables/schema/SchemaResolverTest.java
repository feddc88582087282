package io.deltaspan.tables.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each row has the head of a file, with / for a line break, the value of --columns, and the
 * expected roles by their initials: source, target, weight, edge_id, reverse_weight, direction,
 * ignored.
 */
class SchemaResolverTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          id,source,target,cost,reverse_cost ! ! estwr
          gid,length,length_m,source,target,cost,reverse_cost,cost_s,reverse_cost_s,one_way,oneway ! weight=cost_s ! eiistiiwrid
          gid,length_m,source,target,cost,reverse_cost,one_way,oneway ! weight=length_m ! ewstiiid
          source,target,km,kmh,cost,reverse_cost ! weight=cost ! stiiwr
          source,target,km,cost,reverse_cost ! weight=km,reverse_weight=- ! stwii
          source,target,cost,reverse_cost ! source=source,target=target,weight=cost ! stwr
          source,target,cost,reverse_cost ! source,target,cost ! stwr
          source,target,cost,reverse_cost ! source,target,reverse_cost ! stiw
          source,target,impedance,impedance_rev ! weight=impedance ! stwr
          source,target,cost,rcost ! ! stwr
          source,target,distance,reverse_distance ! ! stwr
          source,target,duration,reversed_duration ! ! stwr
          source,target,seconds,backward_seconds ! ! stwr
          source,target,cost_fw,cost_bw ! ! stwr
          source,target,time,time_opposite ! ! stwr
          source,target,from_to_cost,to_from_cost ! ! stwr
          source,target,cost,revenue,invoice,bw,one_way_fare,direction_id ! ! stwiiiii
          u,v,length,oneway,oneway:bicycle ! ! stwdi
          u,v,length,car_oneway ! direction=car_oneway ! stwd
          u,v,length,car_oneway ! direction=- ! stwi
          Source,Target,Type,Weight/1,2,Undirected,5/2,3,Undirected,4 ! ! stiw
          "from" "to" "km" "note"/"1" 1 2 5 ""/"2" 2 3 4 "" ! ! istwi
          "from" "note" "to" "km"/"1" 1 "" 2 5/"2" 2 "a "" b" 3 4 ! ! isitw
          "id","from","to","km","note"/"1",7,1,2,5,/"2",7,2,3,4, ! ! iestwi
          "from","to","km","note"/"1",1,2,5,/"2",2,3,4, ! ! istwi
          id|from|to|km|lanes/1|1|2|5|1|/2|1|3|4|1| ! ! estwi
          from,to,cost_forward,cost_backward ! ! stwr
          from,to,FT_Minutes,TF_Minutes ! ! stwr
          link_id,a_node,b_node,direction,distance,travel_time_ab,travel_time_ba ! weight=travel_time_ab ! estdiwr
          link_id,a_node,b_node,direction,distance,travel_time_ab,travel_time_ba ! weight=distance ! estdwii
          link_id,from_node_id,to_node_id,directed,dir_flag,length ! ! estdiw
          u,v,length,oneway ! u,v,length,direction=- ! stwi
          u,v,length,oneway/1,2,3,yes ! source,target,weight,- ! stwi
          u,v,length,one_way,oneway ! direction=one_way ! stwdi
          u,v,length,direction/1,2,3,NB/2,1,3,south ! ! stwi
          u,v,length,direction/1,2,3,FT ! ! stwd
          1,2,3,4,1 ! source,target,weight,reverse_weight,direction ! stwrd
          id,u,v,length ! edge_id=- ! istw
          id,link_id,u,v,length/a7,1,1,2,3 ! ! iestw
          id,u,v,length,note/1,1,2,3,"a/b,1,2,3"/2,2,3,4, ! ! estwi
          u,v,km ! weight=length_km|km ! stw
          u,v,km,name/1,2,5,Shell/2,3,4,Aral/3,4,9,Total ! ! stwi
          from,to,km,toll/1,2,0.5,3,/2,3,4,2, ! ! stwi
          "from","to","km","toll"/"A","B",5,3,/"B","C",4,2, ! ! stwi
          ,from,to,km,toll,note/1,8,7,5,3,,/2,7,4,4,2,, ! ! istwii
          "from" "to" "weight" "mode"/"1" "A" "B" 5 "sea"/"2" "B" "C" 4 "sea" ! ! istwi
          "from","to","weight"/"a",1,2,5/"b",2,3,4 ! ! istw
          "V1" "V2" "V3"/"1" 1 2 5 ! source=V1,target=V2,weight=V3 ! istw
          from,to,weight,note/1,1,2,5,/2,2,3,4, ! row_names=true ! istwi
          from,to,weight,lanes/1,2,5,2,/2,3,4,2, ! row_names=false ! stwi
          from,to,weight/1,2,5,/2,3,4, ! ! stw
          von,nach,dauer/1,2,5,/2,3,4, ! von,nach,dauer ! stw
          "from","to","weight"/"1","2",5,/"2","3",4, ! ! stw
          id,from,to,weight,name/1,1,2,5,a,/2,2,3,4,b, ! ! estwi
          from,to,weight,lanes/1,2,5,2,/1,3,4,2, ! ! stwi
          p sp 2 1/a 1 2 3 ! -,source,target,weight ! stw
          a 1 2 3 ! -,target,source,weight ! itsw
          4 3 1/1 2 5/2 3 4/3 4 1/1 3 2 ! ! stw
          <NUMBER OF LINKS> 1/~\tInit node \tTerm node \tCapacity \tLength \tFree Flow Time\t;/1 2 3 4 5 6; ! weight=length ! stiwii
          <NUMBER OF LINKS> 1/~\tTail\tHead\tCapacity\tLength (ft)\tFree Flow Time (min)\t;/1 2 3 4 5; ! weight=length ! stiwi
          <NUMBER OF LINKS> 1/~ A B/\t1\t2\t3\t4\t5\t; ! weight=free_flow_time ! stiiw
          """)
  void assignsRoles(String head, String columns, String expected) {
    assertThat(formatRoles(detectLayout(head, columns, false))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          1 2/2 3 ! ! st ! 0
          1,2,/2,3,4 ! ! stw ! 0
          Roads/# FromNodeId\tToNodeId/1\t2 ! ! st ! 2
          to,from,name/New York,Gate 7,Route 66/a,b,c ! ! tsi ! 1
          from to/A B/B C ! ! st ! 1
          New York,Boston/Boston,Albany ! source,target ! st ! 0
          u,v,length/1,2,3 ! weight=- ! sti ! 1
          u,v,toll/1,2,3 ! u,v,toll ! stw ! 1
          "from" "to"/"1" 1 2/"2" 2 3 ! ! ist ! 1
          %%MatrixMarket matrix coordinate pattern general/2 2 1/1 2 ! ! st ! 2
          """)
  void acceptsFilesWithoutWeights(String head, String columns, String expected, int lineCount) {
    FileLayout layout = detectLayout(head, columns, true);
    assertThat(formatRoles(layout)).isEqualTo(expected);
    assertThat(layout.preambleLineCount()).isEqualTo(lineCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '`',
      textBlock =
          """
          source,target,weight,distance_miles ! ! 'weight', 'distance_miles' could be the weight
          source,target,weight,road_miles ! ! 'weight', 'road_miles' could be the weight
          source,origin,target,weight ! ! choose one with --columns source=NAME
          edge_id,id,u,v,w ! ! edge_id=NAME, or none with edge_id=-
          u,v,w,oneway,directed ! ! 'oneway', 'directed' could be the direction
          u,v,cost,reverse_cost,cost_rev ! ! could be the reverse_weight
          u,v,length_m,cost,reverse_cost ! weight=length_m ! 'reverse_cost' may hold the weight from target to source
          u,v,time,reverse_cost,oneway ! ! reverse_weight=-
          u,v,cost,reverse_co ! ! reverse_weight=NAME
          u,v,cost,reverse_cost_car ! ! reverse_weight=NAME
          u,v,cost,cost_return ! ! reverse_weight=NAME
          u,v,km,tags.oneway ! ! 'tags.oneway' may say which rows are one-way
          u,v,km,dir_code ! u,v,km ! direction=NAME, or ignore them with direction=-
          `"from" "to" "km" "note"/"1" 1 2 5 /"2" 2 3 4 ` ! ! end with an empty field
          u,v,length_ft,length_reverse ! ! reverse_weight=NAME
          u,v,w ! weight=- ! needs --default-weight
          from,to,weight,note/1,1,2,5,/2,2,3,4, ! ! row_names=true
          from,to,weight/1,2,0,5/2,3,1,5 ! ! row_names=true
          "from","to","km","lanes"/"1","2",5,2,/"2","3",4,2, ! ! row_names=true
          from to/1 1 2/2 2 3 ! ! row_names=true
          "V1" "V2"/"1" 1 2/"2" 2 3 ! ! has no source column
          A,B/B,C ! ! has no source column
          Roads/p sp 2 1/a 1 2 3 ! -,source,target,weight ! line 2: a DIMACS problem line
          p sp 2 1/a 1 2 3 ! -,target,source,weight ! DIMACS file defines its own columns
          %%MatrixMarket matrix coordinate real general/2 2 1/1 2 3 ! target,source,weight ! defines its own columns
          <NUMBER OF LINKS> 1/1 2 3 4 5; ! ! 'length', 'free_flow_time' could be the weight
          % graph/4 3/2/1 3/2 4/3 ! ! METIS
          1,2,{'weight': 5} ! ! write_weighted_edgelist
          1 2 {}/2 3 {} ! ! NetworkX
          *Vertices 3/1 "a" 0.1 0.2 ! ! Pajek
          graph [/  node [ ! ! GML
          <gexf version="1.2"> ! ! GEXF
          {"source": 1, "target": 2, "weight": 5} ! ! JSON
          digraph G {/1 -> 2 ! ! Graphviz
          """)
  void refusesWithARemedy(String head, String columns, String expected) {
    assertThatThrownBy(() -> detectLayout(head, columns, false)).hasMessageContaining(expected);
  }

  @Test
  void notesWhatItSkipsOrAssumes() {
    assertThat(detectLayout("Title/src;dst;km/1;2;950", null, false).notes())
        .map(note -> note.format("a", TableKind.EDGES))
        .containsExactly("a: skipped 1 title line(s) above line 2, starting with 'Title'");
    assertThat(detectLayout("a,b,c/1,2,3", "source,target,weight", false).notes())
        .map(note -> note.format("a", TableKind.EDGES))
        .containsExactly("a: skipped line 1, 'a,b,c', as the header");
    assertThatThrownBy(() -> detectLayout(",0,1,2/0,5,6,7", "-,source,target,weight", false))
        .hasMessageContainingAll("line 1: ',0,1,2' may be", "source=0,target=1,weight=2");
  }

  private static FileLayout detectLayout(String head, String columns, boolean weightOptional) {
    ColumnResolver resolver =
        new ColumnResolver(
            columns == null ? null : List.of(columns.split(",")),
            ValueOptions.parse(
                ValueOptions.DEFAULT.weights(),
                null,
                weightOptional ? "1" : null,
                false,
                null,
                false));
    return new SchemaResolver(resolver)
        .detectLayout("a", (head.replace('/', '\n') + "\n").getBytes(UTF_8));
  }

  private static String formatRoles(FileLayout layout) {
    return layout.roles().stream()
        .map(role -> role.getName().substring(0, 1))
        .collect(Collectors.joining());
  }
}
