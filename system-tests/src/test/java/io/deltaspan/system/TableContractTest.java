package io.deltaspan.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives every kind of table every defect, through the command line. A table either gives the result
 * of its clean form or is refused, and then the options that the error advises must help.
 */
@Timeout(300)
class TableContractTest {
  private static final String ROADS =
      "edge_id,source,target,minutes,toll\n11,1,2,5,1\n12,2,3,7,2\n13,3,4,9,3\n14,1,4,30,4\n";
  private static final String JUNCTIONS =
      "vertex,longitude,latitude\n1,1,48\n2,2,48\n3,3,48\n4,4,48\n";

  /** An option in an error, with its value if it has one. */
  private static final Pattern ADVICE =
      Pattern.compile("(--[a-z-]+)(?: '([.,])'| ([0-9]+|NAME|[a-z_]+[=,][\\w=,]*\\w))?");

  /** The clean table with the labels of its roles, and a column that competes with one of them. */
  enum Kind {
    EDGES("load", "source,target,weight", "source,target,minutes/1,2,400/2,3,1250", "km"),
    ADDED_EDGES(
        "--add-edges",
        "source,target,-,weight",
        "source,target,toll,minutes/4,5,1,400/5,6,2,1250",
        "weight"),
    WEIGHT_UPDATES(
        "--update-weights", "edge_id,weight", "edge_id,minutes/11,400/14,1250", "weight"),
    REMOVED_EDGES("--remove-edges", "edge_id", "id/11/13", "road_id"),
    ATTRIBUTE_UPDATES("--update-attributes", "edge_id,-", "id,toll/11,400/12,1250", "link_id"),
    VERTICES(
        "--vertices", "vertex,longitude,latitude", "id,lon,lat/2,7.5,50.5/3,8.5,51.5", "osm_id"),
    LIST("--targets-file", "vertex", "vertex/2/4", "node"),
    PAIRS("--pairs-file", "source,vertex", "depot,customer/1,3/2,4", "nearest_node"),
    DEMANDS(
        "--demand-file", "source,vertex,demand", "depot,customer,tons/1,3,400/2,4,1250", "trips"),
    POINTS("snap", "longitude,latitude", "lon,lat/2.1,48.5/3.9,47.5", "x");

    final String option;
    final String labels;
    final String table;
    final String competingName;

    Kind(String option, String labels, String table, String competingName) {
      this.option = option;
      this.labels = labels;
      this.table = table;
      this.competingName = competingName;
    }

    String getLine(int index) {
      return table.split("/", -1)[index];
    }

    /** Returns the table with other first and last columns, which have a value per line. */
    String addColumns(String prefixes, String suffixes) {
      return IntStream.range(0, 3)
          .mapToObj(
              line ->
                  prefixes.split("/", -1)[line]
                      + getLine(line)
                      + suffixes.split("/", -1)[line]
                      + "\n")
          .collect(Collectors.joining());
    }

    String getText() {
      return addColumns("//", "//");
    }

    boolean hasAmounts() {
      return table.contains("1250");
    }

    boolean needsHeader() {
      return this == ATTRIBUTE_UPDATES || this == VERTICES || this == POINTS;
    }
  }

  /** A refusal has {@code cause} in its error. Without a cause, the table is read. */
  record Defect(String name, String text, @Nullable String cause) {
    @Override
    public String toString() {
      return name;
    }
  }

  private static final Map<Kind, String> CLEAN_RESULTS = new EnumMap<>(Kind.class);
  private static ProcessCluster cluster;
  private static String base;
  private static String jobId;

  @TempDir Path directory;

  @BeforeAll
  static void loadBase() {
    cluster = ProcessCluster.getShared();
    base =
        cluster.loadText(
            ROADS, "--undirected", "--attributes=toll", "--vertices", cluster.writeFile(JUNCTIONS));
    jobId = cluster.runJob("sssp", base, "--source=1", "--source=2").jobId();
  }

  static Stream<Arguments> listCells() {
    return Stream.of(Kind.values())
        .flatMap(kind -> listDefects(kind).stream().map(defect -> arguments(kind, defect)));
  }

  private static List<Defect> listDefects(Kind kind) {
    String text = kind.getText();
    String rows = text.substring(text.indexOf('\n') + 1);
    int columnCount = kind.getLine(0).split(",", -1).length;
    String named = kind == Kind.REMOVED_EDGES || kind == Kind.LIST ? "name,/a,/b," : "//";
    List<Defect> defects =
        new ArrayList<>(
            List.of(
                new Defect(
                    "spreadsheet",
                    "\u00ef\u00bb\u00bf"
                        + text.toUpperCase(Locale.ROOT).replace(',', ';').replace("\n", "\r\n\r\n"),
                    null),
                new Defect(
                    "title and comment", "Report of May\n" + text + "# checked by hand\n", null),
                new Defect("no final newline", text.strip(), null),
                new Defect(
                    "first field like a comment",
                    kind.addColumns("name,/Gate,/#2 Gate,", "//"),
                    kind == Kind.LIST ? "may be a comment or a row" : null),
                new Defect(
                    "Latin-1 in an unused column",
                    kind.addColumns("//", ",name/,M\u00fcller/,M\u00f6ller"),
                    kind == Kind.POINTS ? "not UTF-8" : null),
                new Defect(
                    "cut last row",
                    kind.addColumns("//", ",name/,Alpha/").strip(),
                    "may be truncated"),
                new Defect(
                    "total", kind.addColumns("name,/Gate,/Relais Total,", "//"), "is a total"),
                new Defect(
                    "title like a row", kind.getLine(1) + "\n" + text, "may be a title or a row"),
                new Defect(
                    "two candidates",
                    kind.addColumns("//", "," + kind.competingName + "/,1/,2"),
                    kind.competingName),
                new Defect(
                    "row names of R",
                    kind.addColumns(named.equals("//") ? "/1,/2," : "name,/1,a,/2,b,", "//"),
                    "the header has"),
                new Defect("field too many", text + kind.getLine(2) + ",9\n", "line 4: expected"),
                new Defect(
                    "empty field",
                    kind.addColumns("name,/a,/b,", "//")
                        + "c,"
                        + kind.getLine(2).replaceFirst("[^,]*", "")
                        + "\n",
                    "line 4: ")));
    if (columnCount > 1) {
      String header =
          IntStream.range(0, columnCount)
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(","));
      // The attribute of added edges is found only by its name.
      if (kind != Kind.ADDED_EDGES) {
        defects.add(
            new Defect(
                "header of pandas",
                header + "\n" + rows,
                kind.needsHeader() ? "no header" : "pandas"));
      }
    }
    if (!kind.needsHeader() && kind != Kind.ADDED_EDGES) {
      defects.add(new Defect("no header", rows, null));
    }
    if (kind.hasAmounts()) {
      defects.add(
          new Defect(
              "thousands point", text.replace(',', ';').replace("1250", "1.250"), "is ambiguous"));
      defects.add(new Defect("negative amount", text.replace("1250", "-1"), "'-1' is negative"));
    }
    if (List.of(Kind.EDGES, Kind.VERTICES, Kind.LIST, Kind.PAIRS, Kind.DEMANDS).contains(kind)) {
      defects.add(
          new Defect("Latin-1 in an id", text + "M\u00fc" + kind.getLine(2) + "\n", "not UTF-8"));
    }
    if (List.of(Kind.EDGES, Kind.PAIRS, Kind.DEMANDS).contains(kind)) {
      String matrix = "%%MatrixMarket matrix coordinate integer general\n4 4 3\n1 2 5\n2 1 5\n";
      defects.add(new Defect("wrong declared count", matrix, "declares 3"));
    }
    return defects;
  }

  @ParameterizedTest(name = "{0}: {1}")
  @MethodSource("listCells")
  void readsOrRefusesWithAdviceThatHelps(Kind kind, Defect defect) throws IOException {
    Path file = Files.writeString(directory.resolve("table.csv"), defect.text(), ISO_8859_1);
    CommandResult result = readTable(kind, file);
    if (defect.cause() == null) {
      assertThat(result.requireSuccess().output()).isEqualTo(getCleanResult(kind));
      return;
    }
    result.requireFailure(2, "table.csv", defect.cause());
    if (defect.name().equals("negative amount")) {
      // Its advice needs another file.
      assertThat(result.error().contains("reverse_weight"))
          .isEqualTo(kind == Kind.EDGES || kind == Kind.ADDED_EDGES);
      return;
    }
    List<List<String>> advice = listAdvice(kind, result.error().replace(file.toString(), ""));
    for (List<String> option : advice) {
      CommandResult next = readTable(kind, file, option.toArray());
      assertThat(next.error())
          .as("%s after: %s", option, result.error())
          .doesNotContain("Unknown option", "needs ROLE=NAME", result.error());
      // Further advice is for another reading, such as that of the line as a row.
      if (option.equals(advice.getFirst())
          && !defect.name().matches("field too many|empty field|Latin-1.*")) {
        assertThat(next.requireSuccess().output()).as("%s", option).isEqualTo(getCleanResult(kind));
      }
    }
    if (defect
        .name()
        .matches("cut last row|total|title like a row|two candidates|thousands point")) {
      assertThat(advice).as(result.error()).isNotEmpty();
    }
  }

  /** Returns the options in {@code error}, with the column of each role in place of NAME. */
  private static List<List<String>> listAdvice(Kind kind, String error) {
    List<String> labels = List.of(kind.labels.split(",", -1));
    String[] names = kind.getLine(0).split(",", -1);
    return ADVICE
        .matcher(error)
        .results()
        .map(
            match ->
                Stream.of(match.group(1), match.group(2), match.group(3))
                    .filter(Objects::nonNull)
                    .map(
                        word ->
                            Pattern.compile("(\\w+)=NAME")
                                .matcher(word)
                                .replaceAll(
                                    entry ->
                                        entry.group(1)
                                            + "="
                                            + names[labels.indexOf(entry.group(1))])
                                .replace("NAME", names[0]))
                    .toList())
        .toList();
  }

  @ParameterizedTest
  @EnumSource
  void reportsTheUsedAndTheIgnoredColumns(Kind kind) throws IOException {
    CommandResult result = readText(kind, kind.addColumns("//", ",remark/,a/,b"));
    assertThat(result.requireSuccess().output()).isEqualTo(getCleanResult(kind));
    assertThat(result.error())
        .contains(
            "%s='%s'".formatted(kind.labels.split(",", -1)[0], kind.getLine(0).split(",", -1)[0]),
            "; ignored: 'remark'");
  }

  @ParameterizedTest
  @EnumSource
  void refusesAPipeWithoutAFinalNewline(Kind kind) throws Exception {
    Path file = Files.writeString(directory.resolve("table.csv"), kind.getText().strip());
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    for (boolean isAllowed : new boolean[] {false, true}) {
      Process writer = new ProcessBuilder("cp", file.toString(), pipe.toString()).start();
      try {
        if (isAllowed) {
          assertThat(readTable(kind, pipe, "--allow-missing-newline").requireSuccess().output())
              .isEqualTo(getCleanResult(kind));
        } else {
          readTable(kind, pipe).requireFailure(2, "may be truncated", "--allow-missing-newline");
        }
      } finally {
        writer.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void advisesTheColumnOptionOfTheTableAmongSeveral() {
    Object[] command = {
      "snapshot",
      "derive",
      base,
      "--name",
      ProcessCluster.createName(),
      "--add-edges",
      cluster.writeFile(Kind.ADDED_EDGES.getText()),
      "--update-weights",
      cluster.writeFile("edge_id,duration\n11,6\n"),
      "--remove-edges",
      cluster.writeFile("id,road_id\n1,12\n")
    };
    cluster.run(command).requireFailure(2, "--update-columns weight=NAME");
    runCommand(command, "--update-columns=weight=duration")
        .requireFailure(2, "--remove-columns edge_id=NAME");
    runCommand(command, "--update-columns=weight=duration", "--remove-columns=edge_id=road_id")
        .requireSuccess();
  }

  @Test
  void skipsNoRowOfOneFileForTheTitleOfAnother() {
    String title = "11,2026\n";
    Object[] derive = {
      "snapshot",
      "derive",
      base,
      "--name",
      ProcessCluster.createName(),
      "--skip-lines=1",
      "--update-weights",
      cluster.writeFile(title + "edge_id,minutes\n11,6\n"),
      "--remove-edges"
    };
    runCommand(derive, cluster.writeFile("12\n13\n"))
        .requireFailure(2, "line 1: the line may be a row", "a header");
    runCommand(derive, cluster.writeFile("edge_id\n12\n13\n")).requireSuccess();
    assertThat(cluster.run("snapshot", "export", derive[4], "--output=-").listLines())
        .map(line -> line.split(",", -1)[0])
        .contains("11", "14")
        .doesNotContain("12", "13");

    Object[] export = {
      "export",
      jobId,
      "--output=-",
      "--skip-lines=1",
      "--sources-file",
      cluster.writeFile("2026\nvertex\n1\n"),
      "--targets-file"
    };
    runCommand(export, cluster.writeFile("3\n4\n")).requireFailure(2, "the line may be a row");
    assertThat(runCommand(export, cluster.writeFile("vertex\n3\n4\n")).listLines()).hasSize(3);

    // A header that is refused is not skipped either, which would read its table by position.
    runCommand(
            new Object[] {
              "snapshot", "derive", base, "--name", ProcessCluster.createName(), "--skip-lines=1"
            },
            "--remove-edges",
            cluster.writeFile("Closed\n12\n"),
            "--update-weights",
            cluster.writeFile("seconds,edge_id\n13,11\n"))
        .requireFailure(2, "the weight column is 'seconds'");

    Path titledVertices = cluster.writeFile("1,2,3\n" + JUNCTIONS);
    Object[] load = {"load", "--undirected", "--skip-lines=1", "--name"};
    runCommand(
            load,
            ProcessCluster.createName(),
            cluster.writeFile("1,2,5\n2,3,7\n"),
            "--vertices",
            titledVertices)
        .requireFailure(2, "the line may be a row");
    runCommand(
            load,
            ProcessCluster.createName(),
            cluster.writeFile(ROADS),
            "--vertices",
            titledVertices)
        .requireSuccess();
    // Here the option can only be meant for the line of counts.
    runCommand(
            load,
            ProcessCluster.createName(),
            cluster.writeFile("4,4,1\n1,2,5\n"),
            "--vertices",
            cluster.writeFile(JUNCTIONS))
        .requireSuccess();
  }

  @Test
  void refusesAColumnThatMayHoldTheNewValues() throws IOException {
    readText(Kind.ATTRIBUTE_UPDATES, "edge_id,toll,new_toll\n11,1,9\n")
        .requireFailure(2, "'new_toll' may hold the new values");
    readText(Kind.VERTICES, "vertex,lon,lat,new_lon,new_lat\n1,1,48,2,49\n")
        .requireFailure(2, "'lon', 'new_lon' could be the longitude");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "VERTICES      | ,node_type,is_junction/,1,0/,2,1",
        "REMOVED_EDGES | ,highway/,/,",
        "REMOVED_EDGES | ,street/,/,Main"
      })
  void ignoresAColumnThatOnlyDescribesTheRow(Kind kind, String suffixes) throws IOException {
    assertThat(readText(kind, kind.addColumns("//", suffixes)).requireSuccess().output())
        .isEqualTo(getCleanResult(kind));
  }

  @Test
  void readsTheVerticesInADryRun() {
    Object[] command = {"load", cluster.writeFile(ROADS), "--dry-run", "--vertices"};
    assertThat(runCommand(command, cluster.writeFile("name,id,y,x\na,1,48,2\n")).listLines())
        .map(line -> line.replaceAll(" +", " "))
        .containsSubsequence(
            "4 minutes weight", "1 name ignored", "2 id vertex", "3 y latitude", "4 x longitude");
    runCommand(command, cluster.writeFile("id,x,y,lat\n1,2,48,47\n"))
        .requireFailure(2, "'y', 'lat' could be the latitude");
  }

  @ParameterizedTest
  @CsvSource({"flows,--demand-file", "export,--pairs-file"})
  void refusesTheNamesOfTravelInAnInboundRun(String command, String option) {
    String inboundId =
        cluster.runJob("sssp", base, "--source=1", "--source=3", "--direction=inbound").jobId();
    Object[] arguments = {command, inboundId, "--output=-", option};
    Path trips = cluster.writeFile("origin,destination,trips\n3,1,10\n");
    runCommand(arguments, trips)
        .requireFailure(
            2,
            "for trips from origin to destination, pass --columns source=destination,vertex=origin");
    assertThat(
            runCommand(arguments, trips, "--columns=source=destination,vertex=origin").listLines())
        .isEqualTo(
            runCommand(arguments, cluster.writeFile("depot,customer,tons\n1,3,10\n")).listLines());
  }

  @Test
  void readsTheOutputOfSnapAsAListAndAsDemands() {
    String snapshot =
        cluster.loadText(
            "source,target,km\n=A1,b,1\n",
            "--undirected",
            "--vertices",
            cluster.writeFile("vertex,x,y\n=A1,2,48\nb,3,48\n"));
    String textJobId = cluster.runJob("sssp", snapshot, "--source=b").jobId();
    Path orders =
        cluster.writeFile(
            "name,depot,customer,lon,lat,tons\n#1 Total,b,7,2,48,5\nFar,b,8,50,10,6\n");
    for (String name : List.of("snapped.csv", "snapped.parquet")) {
      Path snapped = directory.resolve(name);
      cluster
          .run(
              "snap",
              snapshot,
              orders,
              "--max-snap-distance=100",
              "--keep-totals",
              "--output",
              snapped)
          .requireSuccess();
      for (String options :
          List.of(
              "export --targets-file b,=A1,1",
              "export --pairs-file b,=A1,1",
              "flows --demand-file 0,b,=A1,5")) {
        String[] words = options.split(" ", -1);
        CommandResult result =
            cluster.run(words[0], textJobId, words[1], snapped, "--output=-", "--verbatim-ids");
        assertThat(result.listLines()).hasSize(2).endsWith(words[2]);
        assertThat(result.error()).contains("skipped 1 point(s) without a vertex");
      }
    }
  }

  private static CommandResult runCommand(Object[] command, Object... options) {
    return cluster.run(Stream.concat(Stream.of(command), Stream.of(options)).toArray());
  }

  private String getCleanResult(Kind kind) throws IOException {
    if (!CLEAN_RESULTS.containsKey(kind)) {
      CLEAN_RESULTS.put(kind, readText(kind, kind.getText()).requireSuccess().output());
    }
    return CLEAN_RESULTS.get(kind);
  }

  private CommandResult readText(Kind kind, String text) throws IOException {
    return readTable(kind, Files.writeString(directory.resolve("clean.csv"), text, UTF_8));
  }

  /** Runs the command of {@code kind}. The output has everything that the table decides. */
  private static CommandResult readTable(Kind kind, Path file, Object... options) {
    String name = ProcessCluster.createName();
    Object[] command =
        switch (kind) {
          case EDGES -> new Object[] {"load", file, "--undirected", "--name", name};
          case LIST, PAIRS -> new Object[] {"export", jobId, kind.option, file, "--output=-"};
          case DEMANDS -> new Object[] {"flows", jobId, kind.option, file, "--output=-"};
          case POINTS -> new Object[] {"snap", base, file, "--output=-"};
          default -> new Object[] {"snapshot", "derive", base, kind.option, file, "--name", name};
        };
    CommandResult result = runCommand(command, options);
    if (result.exitCode() != 0) {
      return result;
    }
    String output =
        switch (kind) {
          case LIST, PAIRS, DEMANDS -> result.output();
          case POINTS -> result.output().replaceAll("(?m)^.*,(.*,.*)$", "$1");
          case VERTICES, ATTRIBUTE_UPDATES ->
              String.join(
                  "\n",
                  cluster.exportLines(
                      cluster.runJob("sssp", name, "--source=1"), "--sum=toll", "--geometry"));
          default ->
              cluster.run("snapshot", "export", name, "--output=-").requireSuccess().output();
        };
    return new CommandResult(0, output, result.error());
  }
}
