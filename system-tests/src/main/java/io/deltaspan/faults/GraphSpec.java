package io.deltaspan.faults;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.deltaspan.api.Change;
import io.deltaspan.api.Job;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Identifies a graph, so that the checker can recreate it from a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({@JsonSubTypes.Type(RandomGraphSpec.class), @JsonSubTypes.Type(NetworkSpec.class)})
public sealed interface GraphSpec permits RandomGraphSpec, NetworkSpec {
  TestGraph createGraph();

  /** Writes the graph's files into {@code directory}, and returns the complete load. */
  Job loadGraph(DeltaspanClient client, String name, Path directory) throws IOException;

  /** Returns the tables that derive this graph from its predecessor. */
  Map<Change, String> formatChanges();

  String describeKind();
}
