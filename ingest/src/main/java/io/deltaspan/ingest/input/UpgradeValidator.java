package io.deltaspan.ingest.input;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Collectives.Proposal;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.tables.PartFiles;
import io.deltaspan.tables.edges.ColumnResolver;
import io.deltaspan.tables.edges.ColumnRole;
import io.deltaspan.tables.edges.EndpointColumns;
import io.deltaspan.tables.edges.ExportHeader;
import io.deltaspan.tables.edges.IdType;
import io.deltaspan.tables.edges.InputRules;
import io.deltaspan.tables.edges.ParsedChunk;
import io.deltaspan.tables.edges.Separator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Fails a job that an earlier release accepted if the current rules may read its input as another
 * graph than that release documented. All calls are collective.
 */
record UpgradeValidator(Exchange exchange, ParsedInput input, InputRules rules) {

  /** Precedes the conversion of the vertex ids. */
  void validateLoad(ColumnResolver resolver, boolean hasDurations) {
    refuseChunks((chunk, _) -> rules.findLoadDifference(input.getLayout(chunk), resolver));
    refuseIf(rules == InputRules.VERSION_1 && hasDurations, "durations are now read in seconds");
    validateFiles();
  }

  /** Follows the conversion of the vertex ids to integers. */
  void validateIntegerIds(IdType idType) {
    if (rules == InputRules.VERSION_1 && idType == IdType.AUTO) {
      refuseChunks(
          (_, parsed) ->
              Stream.of(ColumnRole.SOURCE, ColumnRole.TARGET)
                  .flatMap(role -> parsed.getEndpoints().getColumn(role).longStream().boxed())
                  .filter(id -> id < 0)
                  .findFirst()
                  .map(id -> "the id " + id + " is now an integer, unless --id-type is text"));
    }
  }

  void validateSkippedRows(ArcCollector.Result rows) {
    refuseIf(!rows.skippedRows().isEmpty(), "the endpoints of a skipped row are now vertices");
  }

  void validateDeclaredVertices(VertexRange added) {
    refuseIf(added.vertexCount() > 0, "the vertices that an added file declares are now added");
  }

  /** Takes the user's {@code request}, without the options of the base. */
  void validateChange(
      Change change, LoadRequest request, ColumnResolver resolver, InputSchema schema) {
    refuseChunks((chunk, _) -> InputRules.findChangeDifference(input.getLayout(chunk), resolver));
    if (change == Change.ADD_EDGES) {
      validateLoad(resolver, false);
    } else {
      validateFiles();
    }
    InputSchema.Options own = InputSchema.Options.fromRequest(request);
    InputSchema.Options completed =
        InputSchema.Options.fromRequest(schema.completeRequest(request, change));
    // The other options that a change inherits only make input valid that was refused.
    refuseIf(
        (change != Change.REMOVE_EDGES
                && ((own.weightDecimals() == null && completed.weightDecimals() != null)
                    || (own.decimalSeparator() == null && completed.decimalSeparator() != null)))
            || (input.getColumns().listNames().containsKey(ColumnRole.DIRECTION)
                && !own.directionValues().equals(completed.directionValues())),
        "a change now inherits --weight-decimals, --decimal-separator and --direction-values from the base's load");
    // Only a loaded base has options, and it has a largest id only if its load skipped rows.
    refuseIf(
        change == Change.ADD_EDGES
            && !input.getColumns().hasEdgeIds()
            && schema.options() != null
            && schema.maxEdgeId() != null
            && schema.maxEdgeId() >= 0,
        "the ids of added edges now follow those of the rows that the base's load skipped");
  }

  private void validateFiles() {
    refuseIf(
        rules != InputRules.CURRENT
            && input.listFileNames().stream().anyMatch(PartFiles::isHeaderName),
        "a .pig_header is now the header of the parts beside it");
    refuseChunks(
        (chunk, parsed) ->
            ExportHeader.isExport(input.getLayout(chunk))
                ? parsed
                    .getEndpoints()
                    .findName(name -> !Separator.trimField(name).equals(name))
                    .map(EndpointColumns.Name::describe)
                    .map(id -> id + " now keeps the white space inside its quotes")
                : Optional.empty());
  }

  private void refuseChunks(BiFunction<Chunk, ParsedChunk, Optional<String>> finder) {
    if (rules == InputRules.CURRENT) {
      return;
    }
    List<Proposal<String>> differences = new ArrayList<>();
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) ->
                finder
                    .apply(chunk, parsed)
                    .filter(_ -> parsed.getRowCount() > 0)
                    .map(difference -> "in " + input.getFile(chunk).getName() + ", " + difference)
                    .ifPresent(text -> differences.add(new Proposal<>(chunk.index(), text))));
    Optional<Proposal<String>> first = Collectives.selectFirst(exchange, differences, String.class);
    if (first.isPresent()) {
      throw createError(first.get().value());
    }
  }

  private void refuseIf(boolean differs, String difference) {
    if (rules != InputRules.CURRENT && Reductions.matchAny(exchange, differs)) {
      throw createError(difference);
    }
  }

  private static DeltaspanException createError(String difference) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT,
        "the job was accepted before the upgrade, under input rules that may give another graph: %s; submit it again"
            .formatted(difference));
  }
}
