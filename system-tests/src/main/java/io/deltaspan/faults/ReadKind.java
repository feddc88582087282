package io.deltaspan.faults;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.SnapRequest;
import io.deltaspan.faults.Event.PointRead;
import io.deltaspan.faults.WorkingDay.Run;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The reads of a search on a {@link Network}, the most frequent first. */
enum ReadKind {
  DISTANCE,
  PATH,
  STORED_TABLE,
  OTHER_TABLE,
  ROUTES,
  SUMS,
  FLOWS,
  NEAREST,
  RANKS,
  RANGE,
  PREDECESSORS,
  SNAP;

  /** Routes are read for these first sources only, since the oracle of each is costly. */
  private static final int ROUTE_SOURCE_COUNT = 2;

  /** Sends one read. Equal seeds give equal requests, so a few seeds yield rereads. */
  void sendRead(RecordingClient client, Run run, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    NetworkSpec spec = run.snapshot().spec();
    List<String> sources = run.query().sources();
    List<String> routeSources = sources.subList(0, ROUTE_SOURCE_COUNT);
    List<String> vertices =
        WorkingDay.formatIds(random.ints(0, spec.side() * spec.side()).distinct().limit(30));
    List<String> pairSources =
        vertices.stream().map(_ -> Workload.chooseSkewed(routeSources, random)).toList();
    boolean hasSum = random.nextBoolean();
    List<String> sum = hasSum ? List.of(Network.ATTRIBUTE) : null;
    Consumer<Consumer<ExportRequest.Builder>> export =
        setter -> client.exportRows(run.jobId(), ExportRequest.create(setter));
    switch (this) {
      case DISTANCE ->
          client.readDistance(
              run.jobId(),
              new PointRead(
                  Workload.chooseSkewed(hasSum ? routeSources : sources, random),
                  vertices.getFirst(),
                  hasSum));
      case PATH ->
          client.readPath(
              run.jobId(), new PointRead(pairSources.getFirst(), vertices.getFirst(), hasSum));
      case STORED_TABLE -> export.accept(request -> request.targets = WorkingDay.listTargets(spec));
      case OTHER_TABLE -> export.accept(request -> request.targets = vertices);
      case ROUTES ->
          export.accept(
              request -> {
                request.pairs = new ExportRequest.Pairs(pairSources, vertices);
                request.routes = true;
                request.sum = sum;
              });
      case SUMS ->
          export.accept(
              request -> {
                request.sources = routeSources;
                request.targets = vertices;
                request.sum = List.of(Network.ATTRIBUTE);
              });
      case FLOWS ->
          client.exportFlows(
              run.jobId(),
              IntStream.range(0, vertices.size())
                  .mapToObj(
                      index ->
                          "%s,%s,%s"
                              .formatted(
                                  pairSources.get(index),
                                  vertices.get(index),
                                  random.nextInt(1, 999) / 4.0))
                  .toList());
      case NEAREST ->
          export.accept(
              request -> {
                request.sources = sources.subList(0, 4);
                request.nearest = true;
                request.maxDistance = formatRange(spec);
              });
      case RANKS ->
          export.accept(
              request -> {
                request.targets = vertices;
                request.nearestCount = 3;
              });
      case RANGE ->
          export.accept(
              request -> {
                request.sources = List.of(Workload.chooseSkewed(sources, random));
                request.maxDistance = formatRange(spec);
              });
      case PREDECESSORS ->
          export.accept(
              request -> {
                request.sources = pairSources.subList(0, 1);
                request.maxDistance = formatRange(spec);
                request.predecessors = true;
              });
      case SNAP -> {
        List<Double> degrees =
            random.doubles(12, -5, spec.side() + 5).map(Network::toDegrees).boxed().toList();
        client.snapPoints(
            run.snapshot().name(),
            new SnapRequest(degrees.subList(0, 6), degrees.subList(6, 12), null));
      }
    }
  }

  /** Returns a distance of about twenty roads. */
  private static String formatRange(NetworkSpec spec) {
    return switch (spec.weights()) {
      case INTEGER -> "2100";
      case DECIMAL -> "21";
      case EXACT_DOUBLE -> "300";
    };
  }
}
